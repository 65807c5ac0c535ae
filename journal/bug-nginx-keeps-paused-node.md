# nginx kept sending HTTP requests to a paused node

**Found by** an independent tester, a model. With one of three nodes paused, 93 and 316 of 600 worker commands got `outcome_unknown`.

**Cause.** The paused node's kernel accepts connections. The client aborts after 3 s, and nginx does not count that as a failure of the node.

**Fix.** Short calls have their own upstream with `least_conn`, and keep their connection when the client aborts. The paused node thus has the most connections, until nginx's
timeout of 60 s marks it as failed. Streams stay in a round robin, since their counts would send all calls to a node that has just restarted.

A `proxy_read_timeout` below 3 s was rejected: it would mark healthy nodes as failed while a partition is lost.

**Test.** `TestProxyStopsSendingHTTPRequestsToAPausedNode`.

**Cost.** A short call runs on after its client has left. A paused node still gets about as many calls per minute as another runs at once, and its share of new streams, which the clients reopen.
