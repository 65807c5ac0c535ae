# The test of the largest append required a page within 400 ms

**Found by** a model, which repeated the Go packages under extreme load.

**Symptom.** `TestLargestAppendCanBeRead` failed with "the gateway stopped responding (retry timeout exceeded)".

**Cause.** The test. One goroutine of the gateway encodes results and sends heartbeats, and the client ends a session after four silent ticks of 100 ms.
With the race detector and a small share of a core, 8 MiB take longer than that, and so does every resend. Without load the whole test takes 0.02 s, or 0.1 s with the race detector.

**Fix.** The test is about the limits on message sizes, so its session has no timeouts. Its assertions are unchanged. The tests of failover cover the timeouts.

**Test.** Of 48 copies at once on one core with the race detector, 46 failed before and none afterwards.

**Cost.** None.
