# TypeScript and Python aborted uploads that advanced

**Found by** an independent tester, a model. At 10 Mbit/s, an append of 5 MB never committed.

**Cause.** One attempt timeout covered the connection, the whole upload and the response's headers.

**Fix.** During each period of that timeout, a large request probes `/healthz` of its endpoint, and an answer gives it another period. A paused endpoint is thus detected as early as before.
The periods end when the body would have taken longer than at 64 kB/s, or after the gateway's own 60 s.

Restarting the timer at each write was rejected: a write completes when the kernel has buffered it, which can be megabytes ahead of the link, and `fetch` reports no progress.

**Tests.** `test_upload_outlasts_the_attempt_timeout_only_while_its_endpoint_answers`, and its equivalent in `failover.test.ts`.

**Cost.** Behind a proxy, another node can answer the probe. A request of over 192 kB that has reached a paused node then waits for up to its size divided by 64 kB/s, instead of 3 s.
In Python that wait at first used up the retry timeout, as an independent tester found. A first send now counts with at most the attempt timeout, as in TypeScript (`test_upload_that_outlasts_the_retry_timeout_is_resent`).
