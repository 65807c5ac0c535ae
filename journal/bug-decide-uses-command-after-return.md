# Decide used the caller's command after it had returned

**Found by** an independent tester (a model), clients.

**How it showed.** 100 callers each had one `*Purchase`, and refilled it after `DecideWithKey` had returned at its timeout of 200 ms. One seat sold 18 to 32 times, and 205 times with a timeout of 3 ms.

**Cause.** `Decide` shares the targets of a command's pointers, and returned as soon as its context ended. The executor tested the context only before a batch.
A call that ended during the batch was decided with the new contents, and committed under the condition of the old ones.
Forwarding, the comparison of rules and `OnConflict` read the command in the same way, and the cache kept a slice of it that `Query` had passed to `Select`.

**Fix.** A command whose type can share memory is reachable only through a `borrowedCommand`. Each reader holds its mutex, and the call empties it before it returns or runs its callback.
A later run is skipped. The items of such a command are copied.

By reading, the other Go calls encode or copy their requests before they return, and a TypeScript handle decides on a snapshot of the command and repeats its query at each run.

**Tests.** `TestCommandMayBeReusedAfterACancellationDuringItsRun` and `TestAnsweredCommandIsNeitherReadNorRetained`. The tester's program sold the seat once in 3 of 3 runs, one of them with 3 ms.

**Cost.** For a command with pointers, interfaces, functions or channels, a call whose context has ended waits for a running `Decider.Decide` of that command, so a rule that blocks also blocks its caller.
Returning at once and discarding the run would leave the rule reading memory that its caller writes, which ends the process if that is a map.
`TestCanceledCallReturnsWhileItsRuleBlocks` is the expected failure. Such a command also costs a copy of its tags, and a lock per use; not measured.
