# A failed open of an index stopped a running node

**Found by** independent testers (models).

**How it showed.** A node exited with "too many open files" when a move assigned it a partition, and when a flush found its index directory deleted.

**Cause.** Every error of opening, removing or writing an index went to `failNode`.

**Fix.** Opening, rebuilding and removing an index are reported in the status and repeated. A failed open of a newly written run is a failed read, and a missing
directory is damage, which causes a rebuild. The remaining callers of `failNode` are a failed start, a failed fsync or write, and divergent history.

**Tests.** `TestIndexIsOpenedAndRemovedOnceFileDescriptorsReturn`, `TestRebuildIsRepeatedOnceFileDescriptorsReturn` and `TestFlushIntoDeletedIndexDirectoryCausesARebuild`.

**Cost.** None.
