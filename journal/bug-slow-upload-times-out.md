# TypeScript and Python abort uploads that advance (open)

**Found by** an independent tester, a model. At 10 Mbit/s, an append of 5 MB never committed.

**Cause.** One attempt timeout covers the connection, the whole upload and the response's headers.

**Why it is open.** A write completes when the kernel has buffered it, which can be megabytes ahead of the link, and `fetch` reports no progress. Restarting the timer at each write would only move the limit.

**Tests.** `test_known_bug_upload_that_advances_does_not_time_out`, and "known bug: an upload that advances times out" in `failover.test.ts`.
