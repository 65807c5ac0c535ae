# A TypeScript worker hid the removal of its token

**Found by:** an independent tester (a model).

**Symptom.** A worker without commands of its own reported nothing, and registered again several times a second.

**Cause.** The loop that replaces a lost session discarded every error.

**Fix.** A refusal that is not transient is logged once with `console.warn`. The worker still tries again, once a second, so it recovers when the
operator restores the token. Stopping would end workers for good during a mistaken or rolling change of the token file.

**Test.** `clients/typescript/test/outcomes.test.ts`: "a worker reports a refused registration once, and continues when it is accepted again".

**Cost.** Up to a second more until the next gateway is tried after such a refusal.
