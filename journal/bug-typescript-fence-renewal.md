# A TypeScript call committed after a final refusal of its key

**Found by:** an independent tester (a model), request records.

**Symptom.** A call whose `fenced` answer was delayed committed after a later call with its key had been refused.

**Cause.** The call compared its age with the fence in the answer, but continued with the client's latest token, which also passed the later fence.

**Fix.** It continues with the token of the answer, as the Go client does. A generated key has no other call, and still takes the latest token.

**Test.** `clients/typescript/test/outcomes.test.ts`: "a call passes only the fence whose age it has compared".

**Cost.** One more send if the key has another old fence; not measured.
