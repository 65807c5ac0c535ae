# A command starved if it wrote a locked tag that it did not select

**Found by** an independent tester (a model), clients. The previous release has it too.

**How it showed.** Two commands lock one hot tag, and each writes a further hot tag that only the other selects. With eight callers each and no fault,
one command committed about 800 times a second and the other once, whose callers reached their deadline of 8 s. One command had 101 conflicts in a row.

**Cause.** The append had to wait for the lock of the unselected tag. That ends the draining of its own locks, so their next holder committed first, and the append conflicted.
Its next attempt took the same locks, and met the same order.

**Fix.** After six conflicts a decision also locks the tags of its events, so its append waits for none of them. Keeping the locks during that wait would deadlock the two commands.

**Test.** `TestRepeatedlyConflictingDecisionLocksTheTagsOfItsEvents` in `internal/decide`. The tester's program, three rounds:

| Longest wait | One process | Three processes |
|---|---|---|
| Before | 3.9 s, the deadline, 3.3 s | The deadline in each |
| After | 1.2, 1.3, 0.8 s | 1.9, 2.1, 2.1 s |

**Cost.** Such an attempt delays every writer of its tags. With three processes, the command that used to win fell from about 800/s to 220/s, and the other rose to about 90/s.

**Limit.** The types of the events are not locked, since that would stop most writers. So the lock of an item without tags can still make an append wait. That case was not tested.
