# A burst of slow decisions committed nothing

**Found by** the developers.

**Symptom.** With a TypeScript rule that takes 45 ms, none of 1,000 concurrent commands was answered in 40 s.

**Cause.** No run of a batch is appended before the last has ended, and a batch was bounded only by its number of runs. It outlasted the deadline of all its commands, whose resends formed the same batch.
The Go client bounded the time only of batches that scan states.

**Fix.** Both hosts leave the remaining runs to the next batch after 1 s.

**Test.** `TestFirstCommandsOfASlowBurstCommit`, in `client/decide` and `internal/server/node`.

**Cost.** One reading of the clock per run.
