# A result that was not stored was refused, or computed wrongly

**Found by** an independent tester (a model), decision engine, for the first case; the others by the developers.

**How it showed.** With a result that JSON cannot hold:

- a repeated key with another trace ID got `idempotency_key_reused`, although events and result were the same;
- a process with another setting returned its own result in place of the original, without an error;
- a resent call whose second run gave other events got `idempotency_key_reused` for its own commit.

**Cause.** The receipt had one hash of the command and the executable, which identified neither the command nor the result.

**Fix.** Half of that hash now identifies the command, and half the result. A computed result counts only if the store confirms the events and the receipt its hash.
A result that has no hash, because of a function, channel or mutex, still takes that of the command and the executable.

**Tests.** `TestUnstoredResultIsReturnedOnlyIfEqual` and `TestOwnCommitWithoutResultHasNoRefusalCode` in `client/decide`. The simulator's checker now demands that such a receipt identifies its command under any code.

**Cost.** Each such result is hashed; not measured. The halves have 32 and 31 bits.
