# `idempotency_key_reused` withheld positions that were within the token's scope

**Found by** an independent tester (a model), twice in one run with faults.

**Symptom.** A scoped token reused the key of an append that it may read. The error had no positions, and said that they were withheld from the token.

**Cause.** The gateway reads the append to see whether the scope includes it. For a reused key, `authorizeKey` ignored the error of that read, so a failed read counted as a hidden event. Lookups and checks returned the error.

**Fix.** All three share one path, which returns the read's error. It is definite and transient, and a resend gets the right answer. Keeping the code without positions was rejected, because a caller cannot tell that from a key of another scope.

**Test.** `TestReusedKeyIsNotReportedAsOutOfScopeAfterAFailedRead`.

**Cost.** A scoped token gets `unavailable` for a reused key while the original append cannot be read.
