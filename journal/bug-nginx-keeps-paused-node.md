# nginx keeps sending HTTP requests to a paused node (open)

**Found by** an independent tester, a model. With one of three nodes paused, 93 and 316 of 600 worker commands got `outcome_unknown`.

**Cause.** The paused node's kernel accepts connections. The client aborts after 3 s, and nginx does not count that as a failure of the node.

**Why it is open.** A `proxy_read_timeout` below 3 s would end erasures and idle subscriptions, and mark healthy nodes as failed while a partition is lost.
`least_conn` with `proxy_ignore_client_abort` on the short routes may help, and was not tried.

**Test.** `TestKnownBugProxyStopsSendingHTTPRequestsToAPausedNode`.
