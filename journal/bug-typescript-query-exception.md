# An exception of a registered decider's query had no code

**Found by:** an independent tester (a model), TypeScript client, by reading the code.

**Symptom.** `handle.decide` threw the application's exception itself, where the manual says `decider_failed`.

**Cause.** The origin runs `query` before it sends the command, and did not convert the exception.

**Fix.** It becomes `decider_failed`, with the exception as `cause`.

**Test.** `clients/typescript/test/outcomes.test.ts`: "an exception of query is decider_failed".

**Cost.** A caller that tests the class of the exception must read `error.cause`.
