# Two concurrent drains left too few running nodes

**Found by** an independent tester (a model), membership.

**How it showed.** With one of five nodes down, the drains of two running nodes were both accepted. One then waited for a new node, and the lost node stayed a voter. No data was lost.

**Cause.** The controller checked each drain against the applied map. The check of a logged entry counts nodes that are down, because earlier releases have logged such entries.

**Fix.** Before it proposes a change, the leader checks its drains in turn against the map with all earlier proposals.

**Test.** `placement.TestConcurrentDrainsLeaveEnoughRunningNodes`. The tester's case passes.

**Cost.** None.
