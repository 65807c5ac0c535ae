# A replay ignored the data that was not erased

**Found by** an independent tester (a model).

**Symptom.** A command appended a payment and a receipt. After the erasure of the receipt and of the fold, another amount under the same key was reported as committed.

**Cause.** If any event of the append was erased, all three clients compared only the types, tags and quantities of all its events.

**Fix.** They also compare the data of each event that is not erased. A difference gives `outcome_unknown`, since the erased fold may have caused it.

A second tester found that TypeScript and Python took the bytes `1.10` and `1.1` for equal, because HTTP returns both as a number. Bytes that are valid JSON now never count as equal, so even the same command gets `outcome_unknown` there.

**Still open:** the mirror case, in which the stored event has such bytes and the other command sends the value that they parse to. It needs the stored text, which these clients do not keep.

**Tests.** `TestRepeatedKeyComparesTheDataOfEventsThatAreNotErased`, `test_erased_key_compares_the_data_that_is_not_erased`, `erasure.test.ts`.

**Cost.** No further request. The same command gets `outcome_unknown` if it copies erased data into an event that is not erased.
`TestNoDecisionCommitsOnErasedData` has such a command, and now computes which of the two answers it must get.
