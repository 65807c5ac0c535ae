# A restarted local cluster gave a node's peer port to another node

**Found by:** CI, in `TestNodesAndClusterRestartWithTheirData`.

**Symptom.** Node 2 exited at its start with "bind: address already in use". Node 0's log shows why: its new gRPC address was node 2's peer address.

**Cause.** Peer addresses are node IDs, so a restart reuses them, while the HTTP and gRPC ports are chosen anew. `localcluster` reserved node by node, so the
kernel could give node 0 a "free" port that node 2 needed. Node 2's reservation succeeded too, since reservations share a port. No node exits at a clean restart.
`tagstore dev --base-port 0` had the same bug.

**Fix.** All stored peer ports are reserved before any free port is chosen. Tests also keep them between `Stop` and the next `Start`, where another process could take one.
Seven tests that restart a node in their own process, and one that needs a closed port, released their ports in the same way. They now use `ports.ReserveForTest`.

**Test.** `TestRestartedClusterChoosesNoPeerPortAsAFreePort` uses 300 nodes, so that the collision is almost certain without the fix.
