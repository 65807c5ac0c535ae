# A single node stayed unready after its segment was back

**Found by** a reviewer (a model) of [the lookup of segments](bug-missing-older-segment-is-healthy.md).

**How it showed.** The active segment of an idle single node with 402,000 events was deleted. The next append restored the file, but the node still reported damaged data a minute later.

**Cause.** The lookup had queued repairs. Without a peer, only the scrub removes them, when its pass reaches those records.

**Fix.** Once a missing file exists again, the scrub continues at the first repair that no peer has supplied. The patch is the reviewer's. The node was then ready after 11 s, in 2 of 2 runs.

**Test.** `replica.TestNodeWithoutPeersIsReadyBeforeTheScrubReachesARestoredSegment`.

**Cost.** The records that the scrub jumps over wait for its next pass.

**A later review** (by a model) restored two distant segments. The scrub jumped only to the first, so the node stayed unready. It now visits each remaining repair in turn:
`TestNodeWithoutPeersIsReadyAfterTwoDistantSegmentsAreRestored`.
