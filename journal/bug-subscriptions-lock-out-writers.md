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

## Idle connections took the margin

Found by a second tester (a model).

**How it showed.** With 2,800 subscriptions of the Python client on a node of 512 MiB, of which 2,233 fit, 10 of 10 new Go clients were refused. So was one beside 350 subscriptions and 4,500 idle connections.

**Cause.** The margin is only free common memory. Refused subscribers keep their connections, which took it, and a stream displaced only the idle connections of another token.

| Option | Result |
|---|---|
| Close the connection of a refused subscription | Rejected. Other idle connections take the margin too |
| Close the token's idle connections one by one until the stream fits | Rejected. Each refused subscriber would close all of them, including those of its HTTP writers |
| Close as many as the stream needs, longest idle first, and none if there are too few | Chosen |

That first fix closed only the token's own connections, and was incomplete in three ways.

| How it showed | Fix |
|---|---|
| A third tester took the margin with the idle connections of another token | A stream displaces those of any token, as a new connection does. That replaces the rule about seven times as many |
| 741 subscriptions of another token, beside 4,448, locked out the first one's writers too. Its share had shrunk below what it held | `ChargeWithAllowance`: a token's client streams may hold a quarter of what is free, whatever its subscriptions hold |
| Beside subscribers that came and went at the limit, 1,976 of 11,042 requests of 40 HTTP writers met a closed connection, instead of 285 of 10,147 | A subscription's margin displaces only connections that have been idle for 10 s. Now 103 of 10,993 do |

**Tests.** Those of `idle_connections_test.go`, and `TestSubscriptionsOfAnotherTokenLeaveStreamsToATokenWithSubscriptions`. On a real node, a Go client now appends in all these cases.
Two earlier assertions were removed, since they required the bug: that a token never displaces its own idle connections, and that it takes from another's only what it would have without them.

**Cost.** An HTTP request that crosses the closing of its idle connection fails, as at the limit of connections. Beside thousands of idle connections, a token that has many subscriptions may wait 10 s for a further one.
If one token has filled the pool and another's HTTP subscriptions take the last connections, a new connection waits up to 10 s, until it may displace one.

## Large messages and connections in use

Found by a fourth tester (a model). The figures are from a node of 512 MiB.

| How it showed | Cause | Fix |
|---|---|---|
| Beside the full subscriptions of two tokens, Go appends over 32 KiB ended their stream | Only the opening of a stream had the allowance. Each larger message was charged to the same pool without it. There is no third charge of a writer | A message is charged only while it waits for credit, and then to the allowance. The allowance alone is too small for the largest messages |
| 4,500 connections of one token, each with a request every 5 s, left another token 55 subscriptions | They were never silent for 10 s, and the rule about seven times as many was gone | A subscription displaces the idle connections of other tokens while those take over seven times what its token holds. It now gets 614. Connections with a request do not count, so a few writers beside many subscribers stay connected |

**Tests.** `TestSubscriptionsOfTwoTokensLeaveLargeAppendsToAStream`, `TestRecentlyUsedConnectionsLeaveAnotherTokenItsShareOfSubscriptions`, `TestSubscriptionsDisplaceNoWriterBesideConnectionsWithRequests`.

**Cost.** A token whose connections fill the node loses about an eighth of them to each other token that needs its share.

**Open.** Both have a row in the README and an expected-failure test.

- The token with the 4,500 connections gets 330 subscriptions. More would close the connections of its own writers, which matter more.
- Beside the full subscriptions of two tokens, 2 of 8 Go clients that connected and appended 100 kB at once were refused. Little of the pool is free then, and waiting messages share it with new streams. That charge [does not bound gRPC's buffers](bug-stream-windows-exceed-memory.md).
- A later tester found that one token's subscriptions suffice: 8 to 17 of 64 clients that appended 500 kB failed to connect. Without any subscription, 6 to 28 of 150 that appended 4 MB did, against at most 1 in the sixth release. No fix was attempted.
  At 128 MiB, a stream that opens right after an append is also refused at times, probably because the append's readers take the free common memory.
