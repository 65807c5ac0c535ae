# After a restore, clients were refused their own positions

**Found by** an independent tester (a model), Go client.

**Symptom.** An append with one received position and one from within the backup got `invalid_argument`. So did a condition after `ReadPageAtAnyGateway`.

**Cause.** Each response without gateway information reset the client's shared position to 0, and `ReadPageAtAnyGateway` recorded no position.
The TypeScript client kept the first shared position that it saw.

**Fix.** Both clients take the latest reported value. A gateway reports a change before the next result, and reports a provisional value during a restore.
In HTTP that has its own header: the review by an independent tester (a model) found that the released TypeScript client would keep it (`TestProvisionalSharedPositionHasItsOwnHeader`).
The Go client records positions in every cluster, since a call may outlast a restore.

**Test.** `TestReceivedAndSharedPositionsCombine`, and "a client follows the shared position as it rises at the end of a restore" in TypeScript.

**Cost.** None against the fourth release, in which the same reset had switched the recording on in every cluster. Not measured.
