# A refused projection stopped the running one

**Found by** an independent tester (a model).

**Symptom.** A deploy with another member count and a wider query was refused, but the running members had exited too.

**Cause.** `Run` committed the split before the store checked the query.

**Fix.** Before a split, a subscription without a group lets the store check a changed query. A check of the member's own events would not do: one member without a passed event would split for all.

**The race.** The running members could pass the first newly matching event between that check and the split. A split that depended on their checkpoints would conflict for as long as they are busy.
So the split of a changed query is tentative: it makes the checkpoints final, and the previous members wait instead of exiting. After a second check, a further split confirms it or restores the previous division.
If none follows within 10 s, the waiting members restore it themselves, and wait twice as long the next time. Members of earlier releases still exit at the tentative split.

**Tests.** `TestRefusedQueryCommitsNoSplit` and `TestQueryThatIsRefusedAfterItsSplitStopsNoRunningInstance`.

**Cost.** A change of both the query and the group is checked three times, and nothing is handled during the second check.
