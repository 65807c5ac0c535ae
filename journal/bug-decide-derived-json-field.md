# An executable could not read its own stored result

**Found by** an independent tester (a model), decision engine.

**How it showed.** `MarshalJSON` of a result added a derived field. A repeated key then gave `ErrResultUnavailable`, and so did 97 calls without a key when a gateway was killed.
That error had the code `idempotency_key_reused`, which says that the call did not commit.

**Cause.** The encoder verified its output with a lenient decoder, but receipts were read with one that refuses unknown fields. The error's code ignored that a resend finds the call's own commit.

**Fix.** Both use one decoder. It accepts an unknown field if the decoded value encodes to that field again. `ErrResultUnavailable` has the code `outcome_unknown`, with `Committed`.

**Tests.** `TestStoredResultMayHaveDerivedFields` and `TestOwnCommitWithoutResultHasNoRefusalCode` in `client/decide`.

**Cost.** A result with a derived field is decoded several times; not measured. The code of the error has changed.
