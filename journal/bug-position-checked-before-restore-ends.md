# A call that outlasted a restore used a lost position

**Found by** an independent tester (a model), operator tools.

**Symptom.** A subscription with a bare position of the lost history, opened while the restore ran, was accepted and skipped the new events below that position.

**Cause.** The API checked positions once, on arrival, against the node's map. The restore set the fork only at its end. Reads, counts and appends had the same gap:
a call can wait in a queue, and a node's map can lag behind the sequencer.

**Fix.** A call carries its highest bare position to the lane. A read or count is checked against the restore state that came with its head, and a subscription starts with
such a count. So is the read of the events that a conflict or a lock grant has missed. An append is checked before each commit request, and the sequencer retries a batch whose map precedes the latest change of the restore state.
Answering `unavailable` while the map shows a restore would have been shorter, but misses a map that lags behind the whole restore.

**Test.** `TestSubscriptionThatOutlastsARestoreChecksItsPosition`; for the lagging map, `fork_test.go` in the gateway and `TestBatchWithAMapFromBeforeARestoreIsRetried`;
`TestReadOfMissedEventsHasTheBarePositionOfItsAppend`.

**Cost.** A request without the cluster ID has its positions visited once, also in a cluster that was never restored. Such a read with an explicit `head` asks the sequencer for the head. Not measured.
