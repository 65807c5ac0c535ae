# A stalled subscriber had the lag 0

**Found by** an independent tester, a model.

**Symptom.** The metric stayed 0 while a subscriber read nothing.

**Cause.** A delivery counts as finished once the socket or the HTTP/2 transport has buffered it. Also, a heartbeat reset the lag before it was sent, so one that blocked left it at 0 whatever the backlog.

**Fix.** A blocked heartbeat counts as lag. The buffers are still omitted: that needs the unacknowledged bytes of each stream, through TLS and HTTP/2.

**Test.** `TestLagGrowsWhileAHeartbeatIsBlocked`; open: `TestKnownBugLagOmitsWhatTheGatewayHasBuffered`.
