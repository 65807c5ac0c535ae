# The leader exceeded its bound on peers

**Found by** the developers (models), with further seeds of `TestRelaysBoundTheLeadersPeers`.

**How it showed.** In 5 of 70 seeds, the voters exchanged messages with 113 or 114 peers instead of at most 112.

**Cause.** If maintenance ran while a burst of gateways filled the direct slots, the leader told some to relay through its followers. Once the slots were full,
`RelayReplies.IsFull` kept renewing those routes. The three voters were the extra peers.

**Fix.** A leader without a free slot returns those lanes to the direct path.

**Test.** `sequencer.TestLeaderWithoutAFreeSlotEndsTheRelayingByFollowers`. None of 200 seeds exceeds the bound, and 15 of them assign followers.

**Cost.** One message per such lane, which then resends its pending requests.
