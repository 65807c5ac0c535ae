# A projection ended if its client had connected before `init`

**Found by** an independent tester (a model), Go client.

**Symptom.** `projection.Run` returned `invalid_argument: the cursor "0@" has an empty cluster ID`. `NewCursor` gave such cursors too.

**Cause.** A client learned the cluster ID only from a heartbeat, out of a cache of 200 ms, so results could arrive first.

**Fix.** A stream sends the ID before the first result that follows the node's registration, and a node knows its ID before its lanes do.

**Test.** `TestClientKnowsTheClusterIDWithItsFirstResult`.

**Cost.** One atomic load per batch of results. Not measured.
