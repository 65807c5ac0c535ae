# Status advised waiting for a node that cannot catch up

**Found by** an independent tester (a model), operator's tools.

**How it showed.** For a single node without `replica/`, and for nodes that were restarted without the `storage` role, status advised only to keep the other replicas running.
For a single node without `sequencer/`, it advised only to check that the voters run. The verdict `unavailable` was right each time.

**Cause.** The advice assumed a passing lag or outage.

**Fix.** It also names `roles`, the data directory, and for an only replica a backup.

**Test.** `TestAdviceForALaggingNodeCoversCausesThatWaitingDoesNotEnd`.

**Cost.** None.
