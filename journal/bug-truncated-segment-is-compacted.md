# A truncated segment was compacted, and the intact file that was put back was deleted

**Found by** an independent tester (a model), in the review of [the fix for such segments](bug-segment-truncated-beyond-checkpoint.md).

**How it showed.** A single node was killed, lost the last quarter of its newest segment, and got the intact file back 70 s after its start.
Reads stayed `unavailable`, and the next start deleted that file (3 of 3 runs). Three nodes with the same loss did so too.

**Cause.** No checkpoint reveals a truncation of later writes, so the node compacted the segment although it lacked records.
It then ignored the original, which a start takes for a leftover of the compaction.

**Fix.** The segments that a start replays are compacted only after the node has once held all its records, or [its disk was full](bug-full-disk-awaits-its-own-catch-up.md).
Earlier segments do not wait, so a sweep after a further start is not covered. That case was not reproduced.

**Test.** `TestSegmentTruncatedBeyondTheCheckpointIsNotCompacted`. On the real node all events were readable, also after a restart (3 of 3 runs).

**Cost.** A restarted node compacts no new segment until it has caught up. While one of its partitions is lost, that garbage stays until the disk is full.

## Second fix: compare before deleting

The first fix only made the deletion rarer. After a full disk the node compacted the truncated file, and the next start again deleted the intact one, because it judged a file by its name.
The log had four such steps, and each now looks at the content (`recordlog/removal.go`):

| Step | Now |
|---|---|
| A start finds an original beside its compacted file | It never deletes the original. If that holds every entry of the compacted file, it is made durable and the compacted file is deleted. Otherwise both stay |
| A compaction removes its source | It renames the file to a private name, and deletes it only if its hash is that from before the read. The next start gives any other file its name back |
| A compaction or sweep renames its output | The destination must be absent, or have the hash of the sweep's source |
| The writer restores an active segment that was replaced | The replacing file is renamed and kept. If it agrees with the open file wherever both have non-zero bytes, it also fills the hole of a truncation: without that, neither file was complete |

| Rejected | Reason |
|---|---|
| Delete the original if it is no longer than the compacted range | An intact file is as long as one with a flipped bit, or one that was truncated and extended with zeros |
| Store the source's hash in the compacted file | It needs a new format, and says nothing about the files of earlier releases |
| Let an intact entry of the original replace different bytes, which would also repair a damaged compacted file | Built first. An independent tester (a model) put back a file from before a rollback, with other intact entries at the same addresses, and the start deleted the node's own |
| Compare sizes and modification times | `cp -p` preserves both |
| Never compact a segment that may be truncated | That is the [deadlock on a full disk](bug-full-disk-awaits-its-own-catch-up.md) |

**Wrong guess.** I expected that preferring the original would matter only after a crash within the compaction. The removal was never synced, so any power loss soon afterwards brought the original back, as `TestDiskReaderFindsWhatARebootWouldFindDamaged` showed. It is synced now.

**Tests.** `TestSegmentThatIsPutBackAfterAFullDiskIsUsedAfterARestart`, and those of `recordlog/removal_test.go`.

**Cost.** A compaction reads its source twice more. A crash between its two steps leaves that segment's garbage until a sweep. The wait of the first fix stays, because it spares the operator a restart.

## Third fix: never rename onto a name that another file can have

POSIX has no conditional rename, so a `.compact` file that was moved into place between the last comparison and the rename was still replaced.
A compacted file is now named `<address>.<generation>-<hash of its content>.compact`. A file with that name has the same content, so the comparison is gone. A start uses the highest generation,
and the previous one is removed like an original: under a private name.

| Rejected | Reason |
|---|---|
| `link`, which fails if the name exists | A second compaction must replace the first one's file, and between its two steps readers would find none |
| `RENAME_EXCHANGE` | Only some file systems of Linux have it, and the others would need the inexact way |

**Test.** `TestCompactedFileThatIsMovedInBeforeAnyRenameSurvives` moves the file in from within the rename call.
