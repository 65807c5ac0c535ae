# A refused projection stopped the running one

**Found by** an independent tester (a model).

**Symptom.** A deploy with another member count and a wider query was refused, but the running members had exited too.

**Cause.** `Run` committed the split before the store checked the query.

**Fix.** Before a split, a subscription without a group lets the store check a changed query. A check of the member's own events would not do: one member without a passed event would split for all.

**Limit.** If the running members pass the first newly matching event between that check and the split, the refusal still follows the split. A split that depended on their checkpoints would conflict for as long as they are busy.

**Test.** `TestRefusedQueryCommitsNoSplit`.

**Cost.** A change of both the query and the group is checked twice.
