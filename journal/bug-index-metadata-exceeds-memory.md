# The metadata of index files exceeded the index's memory

**Found by:** the developers (models), as a limit of [the entry index](entry-index.md).

**Symptom.** From about 1.3 million purchases per MiB of the index's memory, the metadata alone exceeded it, and kept growing with the store.

**Cause.** Every file kept an entry in memory for each of its directory or routing pages, about 0.2% of its size.

| Option | Verdict |
|---|---|
| Evict the metadata of whole files | Not built: every lookup probes the largest table, and would load megabytes |
| A further level of pages in the files | Not built: a new format, and another indirection for stores of any size |
| Keep one key for each 64 pages, and read their entries from the existing metadata | Chosen, only for the files beyond the budget |

**Fix.** The metadata has a quarter of the index's memory. Beyond that the largest files become sparse, also during a start. A file has one checksum for all its metadata, so the index computes one for each group when it opens the file.

**Tests.** `TestFileMetadataStaysWithinTheMemoryOfTheIndex`, `TestSparseFilesMatchTheModel` and `TestLookupDetectsDamageInTheMetadataOfASparseFile`. The model test's small budgets make most of its files sparse.
No store of the real size was built.

**Cost.** `BenchmarkOnSale` with a million purchases and 128 MiB, on a busy machine. The last row forces every file to be sparse, and reads from the kernel's page cache.

| ns | Keys of a purchase | Totals of a purchase | Absent key | Present key |
|---|---|---|---|---|
| Before | 411, 498, 492 | 1,623, 1,950, 1,966 | 351, 413, 308 | 2,850, 2,589, 3,113 |
| After | 455, 482, 504 | 1,794, 1,905, 2,105 | 421, 413, 318 | 3,259, 3,019, 3,315 |
| All sparse | 7,760 | 12,002 | 4,284 | 8,652 |

**What remains.** A sparse file still keeps a hundredth of its metadata, and a run 16 bytes for each type. So the quarter lasts for a store a hundred times as large, about 12 GiB of files per MiB of the index's memory (calculated).
