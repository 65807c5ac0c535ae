# A healthy standby served data that its restored source had erased

**Found by** an independent tester (a model).

**How it showed.** The source erased an event while the link was down, and was replaced by `restore --through` a position before the tombstone. The standby followed the new cluster, was current and healthy, and still served the data.

**Cause.** A backup has such an event as erased, whatever part of it is restored. A standby learns of an erasure only from its tombstone, and compares only its last append with a new source.
A source that was promoted with loss can be in the same state, and so can the source of a standby that began from an older backup.

**Fix.** If the source's list has a history that ended with a possible loss, and the standby had events when it began to follow that list, one gateway reads the source's erased appends before the fork.
An event that the standby still has, once it has copied all that the source had at that time, is a problem in the status. Repeating the erasure on the source adds the tombstone, which the standby copies.
The check needs no stored state, so it also finds the cases that exist already.

The standby does not erase the event itself. Only a tombstone does that durably on all replicas, and each position belongs to the source, on which the standby may only read.

| Option | Why not |
|---|---|
| `restore` appends the missing tombstones | The restored cluster would end beyond `--through`, so the restore could be neither repeated nor extended. It also misses forced promotions |
| Refuse to follow such a source | Every forced recovery would need a new standby, although almost none loses a tombstone |
| Record the finished check in the map | It needs a new cluster version |

**Test.** `TestStandbyReportsAnEventThatOnlyItsRestoredSourceHasErased`.

**Cost.** The source reads those events again, one page at a time, after each start of the checking gateway. Only erased appends cross the link, unless the source runs the previous release.
The standby serves the data until the erasure is repeated, and is healthy until the check reaches the event.
