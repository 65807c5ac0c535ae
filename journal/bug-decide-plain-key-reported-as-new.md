# A decider reported the key of a plain append as a new commit

**Found by** an independent tester (a model), clients.

**How it showed.** A plain append stored a key and a result. A worker then got that key and gave the same events. Its answer had `duplicate: false` and a newly computed result.
Go also returned the new result, and `idempotency_key_reused` lacked the stored one.

**Cause.** A receipt without a command hash counted as one without a result. A replay with equal events had the verdict of a first commit.

**Fix.** Any stored result is the answer, and a replay with an encoded result has the verdict of a repetition.

**Tests.** `TestKeyOfAPlainAppendReturnsItsStoredResult` in `client/decide`, and `TestKeyWithoutAReceiptIsAnsweredAsRepeated` in `internal/decide`.

**Cost.** If the result of the plain append does not decode as that of a Go decider, the repetition now gets `ErrResultUnavailable`.
