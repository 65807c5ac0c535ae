# A healthy standby served data that its restored source had erased

**Found by** an independent tester (a model).

**How it showed.** The source erased an event while the link was down, and was replaced by `restore --through` a position before the tombstone. The standby followed the new cluster, was current and healthy, and still served the data.

**Cause.** A backup has such an event as erased, whatever part of it is restored. A standby learns of an erasure only from its tombstone, and compares only its last append with a new source.
A source that was promoted with loss can be in the same state, and so can the source of a standby that began from an older backup.

**Fix.** If the source continues another history, and the standby had events when it began to follow that list, one gateway reads the source's erased appends before the fork.
For an event that the standby still has, once it has copied all that the source had at that time, it calls `AppendMissingTombstones` with the event's type and tags.
The source runs an ordinary erasure that selects only erased events without a tombstone, and the standby copies the result. So its own standbys and projections learn of the erasure too.

- The call erases nothing and a repetition appends nothing, so the `backup` right suffices.
- A source that is a standby itself passes the call on.
- A read-only source cannot append. `standby promote` therefore repeats the comparison first, unless it has `--accept-data-loss`.
- The comparison needs no stored state, so it also finds the cases that exist already.

The first fix only reported the event in the status. That remains for a source that refuses the call: one of the sixth release, or a read-only one.
It also skipped the histories that are marked as complete, although `restore --complete --through` loses tombstones as well.

| Option | Why not |
|---|---|
| The standby erases the event itself, through a list in its map | The list could never shrink, since a node may return on an old disk. Projections on the standby would keep their copies |
| `restore` appends the missing tombstones | The restored cluster would end beyond `--through`, so the restore could be neither repeated nor extended. It also misses forced promotions |
| A flag in `Erase` | A source of the sixth release would ignore it, and erase the intact matches |
| The standby names positions | The source would have to trust it, so a `backup` token could append without a bound |
| Refuse to follow such a source | Every forced recovery would need a new standby, although almost none loses a tombstone |
| Record the finished comparison in the map | It needs a new cluster version, and the comparison would have to stay for version 6 |

**Tests.** `TestStandbyErasesAnEventThatOnlyItsRestoredSourceHasErased`, `TestChainedStandbyGetsTheTombstonesFromTheWritableCluster`, `TestPromotionDoesNotOvertakeTheComparisonOfErasures`
and `TestStandbyReportsAnEventWhoseTombstoneItsSourceCannotAppend`. The tester's script passes, and its standby has the event as erased.

**Cost.** The source reads those events again, one page at a time, after each start of the comparing gateway and before a promotion, while it still accepts appends. That time was not measured.
Only erased appends cross the link, unless the source runs the sixth release. The standby serves the data until the comparison reaches the event.
