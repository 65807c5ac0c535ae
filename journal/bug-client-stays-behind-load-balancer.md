# The Go client stayed with an isolated gateway behind a load balancer

**Found by** an independent tester (a model), clients.

**How it showed.** A client's only endpoint was a TCP load balancer, and the node behind its connection lost its peer links. The balancer sent new connections to the other two nodes, and kept the open ones.
From 20 to 45 s after the cut, the client committed nothing and its subscription was silent.

**Cause.** The client left an unhealthy gateway only for another address, on that address's pooled connection. The gateway still sent heartbeats, so its connection was never discarded.

**Fix.** After each 2 s in which the gateway at an endpoint is not ready, the client dials that endpoint again. If a ready gateway answers, the new connection replaces the pooled one, which is closed when its session ends.

**Test.** `TestClientLeavesUnreadyGatewayBehindLoadBalancer`. The tester's client committed 243 and 248 appends in those 25 s, in one run each with one and two addresses of the balancer.

**Cost.** During an outage of the whole cluster, each such client opens and closes one connection every 2 s.
