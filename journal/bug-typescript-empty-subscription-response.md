# A TypeScript subscription retried empty responses without end

**Found by:** an independent tester (a model), TypeScript client, by reading the code.

**Symptom.** An endpoint that answered with status 200 and no update was retried for ever, without an error.

**Cause.** The retry timeout was checked only after an exception.

**Fix.** The end of the response is a transient failure like any other.

**Test.** `clients/typescript/test/outcomes.test.ts`: "a subscription that gets only empty responses fails at the retry timeout".

**Cost.** None.
