# nginx kept sending HTTP requests to a paused node

**Found by** an independent tester, a model. With one of three nodes paused, 93 and 316 of 600 worker commands got `outcome_unknown`.

**Cause.** The paused node's kernel accepts connections. The client aborts after 3 s, and nginx does not count that as a failure of the node.

**Fix.** Short calls have their own upstream with `random two least_conn`, and keep their connection when the client aborts. The paused node thus has the most connections, until nginx's
timeout of 60 s marks it as failed. Streams stay in a round robin, since their counts would send all calls to a node that has just restarted.

A `proxy_read_timeout` below 3 s was rejected: it would mark healthy nodes as failed while a partition is lost.

**Test.** `TestProxyStopsSendingHTTPRequestsToAPausedNode`.

**Cost.** A short call runs on after its client has left. A paused node still gets about as many calls per minute as another runs at once, and its share of new streams, which the clients reopen.

**Open.** A node that refuses at once has the fewest connections. A tester measured 100 Python clients for 20 s beside one that was cut off, on a busy machine:

| Method | Requests at that node | Commits | p99 | Failed calls |
|---|--:|--:|--:|--:|
| Round robin | 33% | 28,459 | 0.18 s | 0 |
| `least_conn`, our first fix | 83% | 3,800 | 5.4 s | 4 |
| `random two least_conn`, in a later run | 66% | 17,053 | 1.4 s | 0 |

nginx counts a 503 as a failure only if it may resend the request. The last method is kept, since a paused node gave `outcome_unknown`. Its test is `TestKnownBugProxyPrefersARefusingNode`.

A health check was built and undone. It mirrors a fifth of the calls as `GET /readyz` to the same upstream, with `http_503`, so that an unready node counts as failed for 10 s.
With 30 callers and one node that had restarted during a cut, that node got at most 0.1% of the calls instead of 66%, in four runs.
But when a second node was killed for 6 s, nginx marked all three. It answered 16,264 calls with 502 instead of 12, which hides whether an append was sent, and commits resumed 2.4 s after the nodes were ready instead of 0.1 s.
`random` admits no `backup` servers, and the check misses a node that is ready and refuses.
