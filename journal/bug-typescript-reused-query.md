# The condition of TypeScript's decide followed changes to its query

**Found by:** an independent tester (a model), TypeScript client, by reading the code.

**Symptom.** If the caller changed its query object between the read and the append, the condition guarded other events, and a seat was sold twice.

**Cause.** `Client.decide` kept the query by reference.

**Fix.** It copies the query at the call. So does `subscribe`.

**Test.** `clients/typescript/test/inputs.test.ts`: "the condition of Client.decide is the query that it has read".

**Cost.** Not measured.
