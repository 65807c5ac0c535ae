# The request of a TypeScript error followed the caller's changes

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** A program emptied and refilled its array of events after `append`. Appending the error's `request` then confirmed the next events in
place of the first ones.

**Cause.** `error.request` was a shallow copy.

**Fix.** It is decoded from the text that was sent.

**Test.** `clients/typescript/test/inputs.test.ts`: "the request of an unknown outcome is the one that was sent".

**Cost.** One `JSON.parse` per unknown outcome; not measured.
