# An erasure counted as finished beside the damaged files of an upgrade

**Found by** a tester (a model), as a lead. A developer (a model) reproduced it on a real node.

**Symptom.** A single node of the fifth release had one flipped bit in its log, and was upgraded. After three erasures, `pending_erasures` was 0, and `replica/converted-damaged` had the erased data.
The damaged record must be in an index run. Otherwise the node refuses erasures, which hid the bug in the first four runs.

**Cause.** That directory stays until the log is complete, which needs a peer. No erasure edits it, and the gauge covered only the new log.

| Option | Verdict |
|---|---|
| Delete the directory at an erasure | Rejected: it has the only remains of a confirmed record |
| Erase within the old files | Not built: it needs a writer for the earlier formats, and a damaged record cannot be attributed to its events |
| The erasure stays pending while the directory exists | Chosen. The status names the directory and the remedy, and so does the manual's table of copies |

**Test.** `TestErasureIsPendingWhileDamagedOldFilesRemain`. On the real node the gauge is now 1, also after a restart, and 0 after a start without the directory.

**What remains.** The bytes stay until the operator removes them. Any erasure counts, also one of events that were appended after the upgrade.
