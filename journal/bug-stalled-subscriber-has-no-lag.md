# A stalled subscriber had the lag 0

**Found by** an independent tester, a model.

**Symptom.** The metric stayed 0 while a subscriber read nothing.

**Cause.** A delivery counted as finished once the socket or the HTTP/2 transport had buffered it. Also, a heartbeat reset the lag before it was sent.

**Fix.** A blocked heartbeat counts as lag. At most once a second, a delivery gets a mark, which lasts until gRPC has taken the message from the stream's queue, and the peer has acknowledged
all bytes that the socket had before it. The lag is at least the age of the oldest mark. A subscriber that stalled for about 15 s with 855 kB in the node's socket then had a lag of 15.7 s.

A mark on every message was rejected: gRPC reports the release only of buffers above 1 KiB, which would multiply the memory of a queue of small messages.

**Limits.** Only Linux reports the socket's queue. gRPC frees a message when it compresses it, so up to 64 KiB of a compressed stream do not count.

**Tests.** `TestLagGrowsWhileAHeartbeatIsBlocked`, `TestLagIncludesWhatTheGatewayHasBuffered` and `TestLagIncludesWhatTheSocketHasBuffered`.

**Cost.** Two system calls per subscription and second, and two per scrape.
