# Reads of relocated events stall appends

**Found by** an independent tester, a model, after a sale with conflicts and the reclaiming of its refused rows.

**Symptom.** One read of one event took the storage state machine up to 228 ms, and longer as the store aged.

**Cause.** Each relocation adds a chain to the directory. A read with a stale locator listed the sections of the whole history, and that compared
each chain with each range that was still uncovered.

**Fix.** The state machine copies only the chains that overlap the read's matches, or the range of a read without tags. The background task
resolves their overlaps in one sweep over the boundaries. All other callers of `listSections` get that sweep too.

**Tests.** `TestListingSectionsIsLinearInTheRelocations`, `TestSectionsHaveTheLatestChainOfEachPosition`.

**What remains.** The state machine still compares each chain's bounds once per such read, as each checkpoint encodes each chain once.
