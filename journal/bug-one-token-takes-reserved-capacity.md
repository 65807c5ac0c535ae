# One token could keep all others from opening a stream or a subscription

Found by an independent tester (a model). It came with the [common memory](memory-plan.md), and no release has it.

**How it showed.** A token opened streams or subscriptions until it was refused, and then some idle connections. Another token got none at all.

**Causes.**

- A token leaves an eighth of a pool's capacity to the others. That part was only unused common memory, so any other share could take it.
- With subscriptions over HTTP, the limit of connections now binds first, and it did not distinguish tokens.

**Fix.** A pool holds a seventh of its use in its share, beyond that use. At the limit of connections, a token displaces those of one that has over seven times as many.
The first change alone admitted 15 of 100 subscriptions. A fixed reserve of connections would not help, since that limit also shrinks.

A second tester then filled the pool of subscriptions first. That of streams had only its minimum left, of which another token got 11. Both kinds now have one pool, with four times their former minimums.

**Cost.** The pools together get up to an eighth less of the common memory, and that is 24 MiB smaller at 2 GiB.

**Tests.** `TestOtherUsesOfTheMemoryLeaveTheCapacityThatATokenHasLeft`, `TestCredentialWithFewConnectionsDisplacesOneWithNearlyAll`, `TestTokenThatFillsSubscriptionsAndThenStreamsLeavesStreamsToAnother`.

## Idle connections

**How it showed.** A token first took all common memory with idle connections, and then opened streams. Another got an eighth of the pool's minimum: 88 streams at 2 GiB instead of 1,199.

**Fix.** A stream that lacks common memory closes idle connections of a token whose connections take over seven times as much as its own token's streams and connections.
A new connection could already displace them. On a node of 512 MiB the second token got 301 streams instead of 21, and 283 in a run without the idle connections.
A stream now displaces [the idle connections of any token](bug-subscriptions-lock-out-writers.md#idle-connections-took-the-margin).

Counting each token's use across all shares was not built. It would take an eighth of the connections from a node with one token, and refuse its streams while appends use the common memory.

**Tests.** `TestIdleConnectionsOfOneTokenLeaveOthersTheirStreams` replaces the expected failure, with the server's own pool. `TestStreamsDisplaceNoConnectionWithARequest`.

**Cost.** A refused stream searches up to 1,024 connections. An HTTP request that crosses the closing of its idle connection fails, as at the limit of connections.
