# A replaced cluster accepts a bare position of its predecessor

**Found by** the developers (models). It is open.

**How it shows.** A program stores a position without its cluster ID. The cluster is lost, and an empty one takes its place and grows past that position.
A condition with the stored number then ignores the events before it, so a seat can be sold twice. With the ID, the call gets `cluster_changed`.

**Cause.** Every cluster counts from 1, and accepts a position without an ID unless it has a record of another history.
The [proof](histories.md#what-no-system-can-detect) that it cannot tell the two apart rests on those two choices of this design, so each was dropped in turn, on real processes.

| Attempt | Result | Why it was undone |
|---|---|---|
| Refuse every bare position above 0 | Exact | The plain HTTP append with `after` gets `invalid_argument` on a cluster that was never replaced. So do `append --after` and the final read of `bench onsale` from the sixth release, whose programs must keep working |
| Start each cluster at one of 4,096 multiples of 2^39, by its ID | Appends, reads and `bench onsale` work. A foreign position was refused as beyond the head in one direction, and gave a conflict in the other | It is not exact, see below. It ends the promise that positions start at 1: `backup` and `export` had not ended after 12 s, and `standby start` took an empty cluster for one with events |

**No numbering is exact.** The tools above could be repaired, but a position has 52 bits in a tombstone's target and 53 in JavaScript.
Two clusters that never communicate choose their ranges independently, so the ranges overlap with some probability: 1 in 4,096 in the attempt.
A start that follows the clock fails once a clock is wrong, or the older cluster has grown into the range of the newer one.
And a restore or a standby keeps the positions of its source, which has no record of its copies, so those two continue with the same numbers under every scheme.

So only the refusal is a fix, and it needs a release that may break programs. Cursors and projections always have the ID.

**Test.** `TestKnownBugEmptyReplacementAcceptsABareLostPosition` is the expected failure.
