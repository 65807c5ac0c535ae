# The leader can exceed its bound on peers (open)

**Found by** the developers (models), with further seeds of `TestRelaysBoundTheLeadersPeers`.

**How it shows.** In 5 of 70 seeds, the voters exchange messages with 113 or 114 peers during ten rounds of calls, instead of at most 112. At `54f9841`, 2 of 70 seeds failed.

**Cause.** Not traced, and no fix was tried. The test counts every peer of the whole period, so the bound may still hold at each moment.

**Test.** `TestRelaysBoundTheLeadersPeersInEverySeed` is expected to fail. It stops at the first of 200 seeds that exceeds the bound.
