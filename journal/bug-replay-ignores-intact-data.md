# A replay ignored the data that was not erased

**Found by** an independent tester (a model).

**Symptom.** A command appended a payment and a receipt. After the erasure of the receipt and of the fold, another amount under the same key was reported as committed.

**Cause.** If any event of the append was erased, all three clients compared only the types, tags and quantities of all its events.

**Fix.** At first they also compared the data of each event that is not erased. A second tester found that TypeScript and Python took the bytes `1.10` and `1.1` for equal, because HTTP returns both as a number,
and the value 1.1 still equalled either. Now [only the store compares events](bug-erased-key-acknowledges-other-command.md).

**Tests.** `TestRepeatedKeyAfterErasure`, `test_erased_key_and_fold_acknowledge_no_other_data`, `erasure.test.ts`.
