# An import took a file with other receipts for a repetition

**Found by** an independent tester (a model).

**Symptom.** `import --equal-events append` added nothing for a file that differed from an earlier one only in `result` or `commandHash`.

**Cause.** A [derived key](import-keys.md) must not depend on a receipt. The key lookup tells the files of one shape apart, and it compares only events.

**Fix.** The read of the store, which such an import makes anyway, keeps a digest of each receipt of those files. The keys of the fourth release had the same gap. Repeating the import adds an omitted file.
After an erasure the receipt is gone, and equal events count as the same line, so that no repetition brings erased data back.

**Test.** `TestFilesThatDifferInOneFieldAreDistinct`, `TestFileOfTheFourthReleaseIsDistinctFromOneWithOtherReceipts`.

**Cost.** One map entry in the command for each stored line with a receipt in a file of the same shape. Not measured.
