# A read without items omitted a large append

**Found by** an independent tester (a model), with a checker on five nodes after moves. No release has it.

**Symptom.** Reads in both directions succeeded without the 4,096 events of one append.

**Cause.** A page whose many sources stop inside one append scans all events instead, and selects the matches itself. That filter looped over the query's items, so a query without any matched nothing.
Only queries with several items reached the scan, until [strict replies](bug-reads-of-large-appends-exceed-memory.md) let any read stop inside an append. With more than four replica sets, a read without items has enough sources.
I first suspected the storage node's sections and its index, since the run had wiped and moved replicas. The moves only supplied the replica sets.

**Fix.** The filter accepts every event for a query without items. A read of one item no longer scans at all: an append has one home, so its sources repeat nothing, and the scan's replies would exceed the reservation.

**Test.** `TestReadWithoutItemsOfManyReplicaSetsReturnsAnAppendAboveAPage`.

**Cost.** Such a read fetches a large append in rounds, as it does with fewer replica sets. Not timed.
