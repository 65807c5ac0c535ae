# The Go client never reads a large append over a slow link

**Found by** a tester: `Read` of one append of 8 MB at 2.4 Mbit/s failed with "the gateway stopped responding" at any `RetryTimeout`, although bytes arrived all the time.

**Cause.** A session ended once any call was 20 s old, and each resend started from the first byte. That timeout is meant for a gateway that sends heartbeats but no result.
The bound of 400 ms on silence had the same defect: a starved gateway sends no heartbeat while it encodes 8 MiB, at every resend. So `TestLargestAppendCanBeRead` ran without session timeouts.

**Fix.** The 20 s count only ticks with a complete response. One transfer may take 5 minutes, because the bytes of a connection may be those of another stream.
The kernel hides the progress of an upload, so the largest pending call adds its time at 64 kB/s, up to a minute, as in TypeScript and Python. Those two already time only the waits between a response's chunks.
The bound on silence doubles, up to five times, for each silent session that a pending call has lost. Heartbeats during the encoding would cover neither compression nor a starved process.

The read now takes 27 s. Doubling the 20 s instead was rejected, since the default `RetryTimeout` allows no resend after them.

**Cost.** If a call's next gateway also falls silent, the client leaves that one after 0.8 s instead of 0.4 s.

**Tests.** `TestResponseTimeoutExcludesTransfers` and `TestCallThatSilencesItsGatewayGetsMoreTimeAtEachResend`. `TestLargestAppendCanBeRead` has its timeouts again.
