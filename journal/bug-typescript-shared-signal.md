# A burst with one AbortSignal blocked a TypeScript process

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** 60,000 appends that shared a signal blocked the event loop for 12 s, and a third failed with `overloaded`.

**Cause.** Each waiting call added a listener, and Node.js needs linear time for that.

**Fix.** `abort.ts` keeps one listener per signal, and a set of the calls.

**Test.** `clients/typescript/test/outcomes.test.ts`: "calls that share a signal share one listener, and all end at its abort".

**Cost.** Not measured.
