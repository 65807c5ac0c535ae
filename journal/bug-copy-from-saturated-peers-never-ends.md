# A returning node could stay behind for as long as the load lasted

**Found by** the developers, in [runs on separate machines](catch-up.md#peers-yield-to-their-lookups).

**How it showed.** A storage node that returned at peak load was not current when the load ended. Until it is, its partitions have only two replicas.

**Cause.** A peer whose lookups wait served one range per 320 ms, however fast the head advanced.

**Fix.** A copy request says whether its partition has advanced less than 1.25 times as far as the head since the copy started, and a peer then does not delay it.
The factor is below the 1.7 that the slow rate averaged in the measured run.
Serving at full speed had left millions of purchases unanswered. The fix cannot help a returning node whose own machine is too slow for the load.

**Tests.** `TestCopyFromSaturatedPeersEndsUnderLoad`, in virtual time. It was not run again on separate machines.

**Cost.** One more field in `CopyRequest` (wire version 10). Saturated peers give up append throughput to an overdue copy; not measured.
