# The index takes all file descriptors

**Found by** an independent tester, a model, with plain appends to real nodes.

**Symptom.** With 64 partitions and a limit of 4,096 descriptors, or with 1,024 partitions and 20,000, appends stopped for good. A restart failed.

**Cause.** Every run and routing table stayed open. A busy node merges from 64 to 124 runs per partition, whatever their size. Once those had
taken all descriptors, no merge could create its output. `Open` also kept every file open.

**Fix.**

- `descriptorCache` keeps at most `Config.MaxOpenFiles` open, which a node sets to half of its reserve for storage. A descriptor is held for one
  read, and a read waits if all are in use, so the bound is exact, also for a merge of 255 inputs and during a start.
- A file that is opened again must end with the same footer checksum. Otherwise a file of the same name from another history would be read with
  the metadata of the first, and its units would pass their checksums.
- A busy index defers no merge of runs that average less than 64 KiB, so small runs stay below 31 per level and partition.
- The log kept up to 1,024 files open under any limit. It now keeps at most an eighth of the reserve.

**Tests.** `TestIndexWithMoreFilesThanDescriptorsStartsAnswersAndMerges`, `TestFileThatWasReplacedWhileClosedIsDamage`, `TestBusyIndexMergesSmallRuns`.

**Rejected.** Merging earlier alone bounds nothing: 1,024 partitions with 31 runs on each of several levels exceed any usual limit. Files that
partitions share would change the format, and make a partition's removal a rewrite.

**Cost.** Each read of a file takes a mutex twice. A read of a closed file also takes an open, a read of 4 bytes and a close. A deleted file that
was closed is now found by the next lookup, not only by the scrub.
