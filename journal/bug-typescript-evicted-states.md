# A command whose states exceeded maxStateBytes was never answered

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** A command on two large items folded 39 million events in 60 s, without an answer.

**Cause.** While the gateway rebuilt one state, the other became idle and was evicted.

**Fix.** After a command has found a state lost, its items are kept until it has run, or until the rebuild has made no progress for 10 s.

**Test.** `clients/typescript/test/eviction.test.ts`: "a command runs although each of its states becomes idle while the other is rebuilt".

**Cost.** Memory exceeds `maxStateBytes` by the states of such commands.
