# A command whose query failed reported a plain append with its key as its commit

**Found by:** an independent tester (a model), clients.

**Symptom.** The command wrote nothing, but returned `commit.duplicate` with the positions and result of an unrelated append.

**Cause.** Without a query a command cannot be replayed, and the executor then took every receipt without `HasResultBit` for a repetition.

**Fix.** A stored result without the command's hash gives `idempotency_key_reused`, with the positions. So does a receipt without a result for a
worker, since workers of every release store one. Go already reports that case as `ErrResultUnavailable` with `Committed`, and still does:
the key may be the command's own, from an earlier release.

**Test.** `clients/typescript/test/outcomes.test.ts`: "a command whose query fails reports the key of a plain append ... as reused".

**Cost.** If the query fails, the error also appears for a plain append that has the events which the command would have had.
