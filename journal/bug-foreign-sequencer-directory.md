# The sequencer directory of another cluster was accepted

**Found by** an independent tester (a model), membership.

**How it showed.** A node restarted with the `sequencer/` of an earlier one-node cluster at its address. Status was healthy with three voters, but appends failed once another node stopped.

**Cause.** Nothing compared the log's cluster ID with that in `identity.json`. The sequencer led the foreign cluster and ignored its node's views.

**Fix.** The node refuses to start, and names both clusters.

**Test.** `TestDirectoryOfAnotherClusterIsRefused`, in `internal/cluster/sequencer`.

**Cost.** None.
