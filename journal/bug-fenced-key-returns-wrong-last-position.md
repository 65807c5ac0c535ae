# A resent append without a key is acknowledged with a wrong last position

**Found by** a tester: the reply to an append is lost, and then the leader and another replica of its generated key's partition die. In 61 of 180 such appends, from all three clients,
the resend returned a `lastPosition` one below its `firstPosition`. No release has the bug.

**Cause.** A row that [only fences its key](bug-keyless-append-needs-lost-partition.md) has no events. They were put back if the sequencer found the key, but not if the remaining replica did.

**Fix.** `answerUsedKey`, which both paths call, puts them back. The same run then had no wrong result. It has no cost.

**Test.** `TestEarlierSendThatAReplicaFindsHasAllItsPositions`.
