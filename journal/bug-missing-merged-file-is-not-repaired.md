# The sources of a missing merged file did not repair a single node

**Found by** an independent tester (a model), in the [merge of segments](bug-erasures-add-log-files.md). No release has it.

**Symptom.** A node started without a merged file. The operator put back all files that it was merged from, and reads stayed `unavailable` after any number of restarts.

**Cause.** A start admitted the later sources only while the checkpoint listed the merged file. The first start wrote one without it, so they counted as files of another history. The test put them back before any start.

**Fix.** A file belongs to this history if its base lies between two listed or missing ones that are at most a segment apart, since each start skips more. That needs neither the merged file nor its generation, and holds for any subset of the sources.
Recording the merged range in the checkpoint would have changed its encoding for the same result.

**Test.** `TestFilesFromBeforeAMergeReplaceItsResultOnASingleNode` now also puts the files back one per start, in both orders. The tester's script passes on a real node.

**Cost.** A file that returns after its repair from peers may now be used, audited and purged instead of ignored.
