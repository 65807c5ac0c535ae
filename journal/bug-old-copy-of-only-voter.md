# Old copies of the voters reused positions under the same cluster ID

**Found by** the developers; see [disk-faults.md](disk-faults.md). It is outside the fault model, and no fix restores the commits.

**How it showed.** The only voter of a cluster with other storage nodes restarted on an old copy. It led at once, and answered with its old head
until a replica's next poll stopped it.

**Cause.** Polls that arrived before it led were refused, and their positions forgotten.

**Fix.** The voter [listens for 600 ms and asks the nodes that may vote](bug-old-roster-leads-alone.md) before it leads. It remembers the highest polled position,
and stops before its first answer if that is beyond its head. It does not lead at all if another node has a later map.

**Test.** `TestOnlyVoterAnswersNothingOnceAReplicaHasPolledBeyondItsLog` and `TestOnlyVoterDoesNotLeadIfAnotherNodeHasSeenALaterEntry`, in `internal/cluster/sequencer`.

**Cost.** That of the wait. Speed was not measured.

## Open

A replica that returns after the head has passed its position is recognized by time. That fails if the new leader's clock was earlier than the lost
commits, or after 1,024 further terms. An exact check needs a random ID per term in the feed and in the replica's checkpoint, and a list of terms without a bound.
It was not built. `TestLostHistoryIsContradictedWhateverFollowedIt` is the expected failure.
