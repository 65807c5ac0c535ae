# The server closed a connection that only sent health probes

**Found by:** the developers, as a test that failed now and then.

**How it showed.** `TestHealthStreamsWithoutTokenAreBoundedAndProbesAreNot` got "error reading from server: EOF" in 2 of 240 runs, with six copies on two cores.

**Cause.** A connection without a token is charged 16 KiB per call, and the charge was refunded only when a goroutine found no call open. Probes that overlap, or one such goroutine that was scheduled late, let the charges of finished calls add up, and about 50 of them exhausted the budget. The test was right.

**Fix.** Each call has its own charge, with the bytes that arrived after it. The next call first releases those whose context has ended, which gRPC does before it sends the status, so no goroutine has to run in time. Bytes stay charged while an earlier call is open, because they may be buffered for it: a connection that keeps one `Watch` open without a token, and probes beside it, is still closed once those bytes exceed the budget. HTTP/2 requests follow the same rule.

**Test.** `TestOverlappingProbesWithoutTokenKeepTheirConnection` fails at once without the fix, and `TestBytesStayChargedWhileAnEarlierRequestIsOpen` checks the accounts. The original test is unchanged, and passed 1,200 of 1,200 runs under the same load.

**Cost.** A scan of the open calls per call without a token; not measured. An HTTP/2 response to a request without a token has no `Content-Length` unless its handler sets one.
