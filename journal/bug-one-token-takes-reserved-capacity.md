# One token could keep all others from opening a stream or a subscription

Found by an independent tester (a model). It came with the [common memory](memory-plan.md), and no release has it.

**How it showed.** A token opened streams or subscriptions until it was refused, and then some idle connections. Another token got none at all.

**Causes.**

- A token leaves an eighth of a pool's capacity to the others. That part was only unused common memory, so any other share could take it.
- With subscriptions over HTTP, the limit of connections now binds first, and it did not distinguish tokens.

**Fix.** A pool holds a seventh of its use in its share, beyond that use. At the limit of connections, a token displaces those of one that has over seven times as many.
The first change alone admitted 15 of 100 subscriptions. A fixed reserve of connections would not help, since that limit also shrinks.

**Cost.** The pools together get up to an eighth less of the common memory.

**Tests.** `TestOtherUsesOfTheMemoryLeaveTheCapacityThatATokenHasLeft`, `TestCredentialWithFewConnectionsDisplacesOneWithNearlyAll`.
