# The replies of a TypeScript worker exceeded a proxy's body limit

**Found by:** an independent tester (a model), clients.

**Symptom.** Behind nginx with its defaults, 2,948 of 4,000 commands with one 10 kB event each ended with `outcome_unknown`.

**Cause.** A reply ended at 2 Mi characters, and nginx refuses bodies above 1 MiB. A failed reply ends the session, and the resent commands formed the same batch again.

**Fix.** A reply ends at 256 Ki characters, as a batch of calls does. A single decision cannot be split, so docs/workers.md names the limit that a proxy needs.

**Test.** `clients/typescript/test/reply_size.test.ts`.

**Cost.** A batch with large decisions takes up to eight times as many round trips. The 4,000 commands all succeed in 3.6 s;
before, they took 3.4 s without a body limit (one run each).
