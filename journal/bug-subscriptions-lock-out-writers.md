# Subscriptions at their limit locked out the Go clients of their token

Found by an independent tester (a model). It came with the [single pool of streams](bug-one-token-takes-reserved-capacity.md), and no release has it.

**How it showed.** Subscribers opened subscriptions until the gateway refused one. A Go client with the same token, or of a cluster without tokens, then could not connect, although the node used a fifth of its memory.

**Cause.** Subscriptions and `Pipeline` streams had one limit per token. With a connection for each subscription, they also left no common memory for a writer's connection.

| Option | Result |
|---|---|
| Two pools again | Rejected. One token could fill the first and leave others almost nothing in the second |
| A fixed reserve of streams | Rejected. It leaves no memory for the connection |
| Subscriptions stop at five sixths of the capacity, and streams at seven eighths | Chosen. The capacity follows the free common memory, so the margin covers connections too |

**Test.** `TestTokenThatFillsSubscriptionsAndThenStreamsLeavesStreamsToAnother`. On real nodes of 128 MiB, 512 MiB and 2 GiB, a Go client now appends beside a full set of HTTP or gRPC subscriptions.

**Cost.** At 2 GiB, a token gets 18,817 gRPC subscriptions instead of 19,758, and 9,462 HTTP subscriptions instead of 9,691.
