# A command starves if it writes a locked tag that it does not select (open)

**Found by** an independent tester (a model), clients. The previous release has it too.

**How it showed.** Two commands lock one hot tag, and each writes a further hot tag that only the other selects. With eight callers each and no fault,
one command committed about 800 times a second and the other once, whose callers reached their deadline of 8 s. One command had 101 conflicts in a row.

**Cause.** The append had to wait for the lock of the unselected tag. That ends the draining of its own locks, so their next holder committed first, and the append conflicted.
Its next attempt took the same locks, and met the same order.

**Four fixes were built and undone.** Each locks tags of the decision's events after repeated conflicts, so that its append waits for none of them.
Keeping its locks during that wait would deadlock the two commands.

An independent tester (a model), review, found that the first fix causes another stall. It also locks a tag that nobody selects, such as a tenant's, and so stops all writers of that tag.
That tester's program sends transfers among 20 accounts for 10 s. Each selects its source, and writes the source, the destination and one tenant tag.

The table counts the commands that failed, almost all at their deadline of 8 s, with one number per run. The host was busy, and the transfers are near its capacity.
The last column runs each of the two commands above in three processes of its own.

| Tags locked after six conflicts | Transfers: one client, 2,000/s | Transfers: three clients with `TrustsPeers`, 1,500/s | Two commands, six processes |
|---|---|---|---|
| None, as now | 0 in eight runs | 6, 270, 0, 0, 1, 0, 1, 0 | 24 in each of five runs |
| All | 3,265, 2,645, 280 | 4,299, 718, 1,990 | 12, 0, 0 |
| Those that this process locks for an item; all after 24 conflicts | 0, 0, 3, 0, 0 | 0, 898, 0, 0 | 1, 5, 11 |
| The same, but all if this process locks no unselected one | 0, 1 | 2,717, 2,210 | 0, 0 |
| The same, but an owner with peers always waits for 24 conflicts to lock all | 0 | 1, 0 | 0 |

The last fix failed the original case, with both commands in one process: in one of three rounds both stalled, for 7.5 s and until the deadline.
The first fix had such a stall too, of 6.2 s in one of nine rounds. Its cause is unknown. The last fix is the one to resume once that is found.

**Test.** `TestRepeatedlyConflictingDecisionLocksTheTagsOfItsEvents` in `internal/decide`, as an expected failure.
