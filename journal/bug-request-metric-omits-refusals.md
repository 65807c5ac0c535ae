# `requests_total` omitted early refusals

**Found by** an independent tester (a model), operator's tools.

**How it showed.** Of 500 concurrent HTTP appends without a quorum, 319 were `overloaded`, and the metric had no such series. It also lacked `cluster_changed`, and `invalid_argument` for malformed JSON.

**Cause.** Only the operations counted their results. Authorization, the check of the cluster ID, admission and decoding precede them, in gRPC too.

**Fix.** Those steps count an error that has a code, unless the operation has counted the request. An HTTP batch that is refused as a whole counts once, as the operation `batch`.
Such refusals are not in the latency histogram. A refused subscription or `Pipeline` stream has no operation, and is not counted.

**Test.** `TestEachRefusalIsCountedOnce`.

**Cost.** Two allocations per unary request or batch; not measured.
