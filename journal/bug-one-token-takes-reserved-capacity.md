# One token could keep all others from opening a stream or a subscription

Found by an independent tester (a model). It came with the [common memory](memory-plan.md), and no release has it.

**How it showed.** A token opened streams or subscriptions until it was refused, and then some idle connections. Another token got none at all.

**Causes.**

- A token leaves an eighth of a pool's capacity to the others. That part was only unused common memory, so any other share could take it.
- With subscriptions over HTTP, the limit of connections now binds first, and it did not distinguish tokens.

**Fix.** A pool holds a seventh of its use in its share, beyond that use. At the limit of connections, a token displaces those of one that has over seven times as many.
The first change alone admitted 15 of 100 subscriptions. A fixed reserve of connections would not help, since that limit also shrinks.

A second tester then filled the pool of subscriptions first. That of streams had only its minimum left, of which another token got 11. Both kinds now have one pool, with four times their former minimums.

**Open.** Nothing bounds a token's use of the common memory across pools. If it takes that with idle connections, the others get an eighth of the minimum, which is 88 streams at 2 GiB instead of 1,199.
`TestKnownBugIdleConnectionsOfOneTokenLeaveOthersFewStreams` shows that with the limiter and a pool, and is expected to fail.
No fix was attempted. I would count each token's use of the common memory across all shares, and stop it at seven eighths.

**Cost.** The pools together get up to an eighth less of the common memory, and that is 24 MiB smaller at 2 GiB.

**Tests.** `TestOtherUsesOfTheMemoryLeaveTheCapacityThatATokenHasLeft`, `TestCredentialWithFewConnectionsDisplacesOneWithNearlyAll`, `TestTokenThatFillsSubscriptionsAndThenStreamsLeavesStreamsToAnother`.
