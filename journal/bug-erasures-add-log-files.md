# Each erasure round added two log files for good

**Found by:** an independent tester (a model).

**Symptom.** 15 erasures of one small event each left about 30 log files. Each file costs a descriptor, an entry in every checkpoint, and a step of the scrub.

**Cause.** Only a sealed segment can be rewritten. A round seals the active one for its targets, and the next one for its purge, and nothing ever removed a segment.
A relocation also added a chain to the directory each time, even for a range that an earlier one had relocated.

| Option | Verdict |
|---|---|
| Rewrite the active segment, and continue to write to the new file | Not built: appends would wait for the rewrite, and existing stores would keep their files |
| Copy the rows of small segments to the end of the log | Not built: each copy adds a chain and outdates the index's addresses |
| Merge adjacent segments into one compacted file | Chosen. The addresses of one process are contiguous, so the file has the existing layout, and no entry moves |

**Fix.** The reclaimer merges adjacent purged segments, up to the addresses of a full one. A segment waits until those after it have half its size.
The job is a purge of the whole range, so it writes nothing unless it has found every entry that the directory needs.
The file's name has its last address. Its rename therefore supersedes all its sources at once, and a start sees that without reading a file.
A source that a crash leaves is unused, and the next rewrite of that range removes it, so it cannot keep erased data.
If an operator replaces a merged file with copies from before the merge, a start uses and audits them. A chain that later ones cover entirely is dropped.

**Tests.** `TestLogFilesFollowTheDataAndNotTheNumberOfErasures`, `TestMergesBoundTheFilesAndTheRewrittenBytes`, `TestRepeatedRelocationsAddNoChains`, `TestFilesFromBeforeAMergeReplaceItsResultOnASingleNode`,
`TestSegmentMergeSurvivesPowerLosses`, and in `recordlog` `TestMergeSurvivesAPowerLossAfterEachChange` and `TestMergeFailsNoConcurrentReadOrListing`. The 15 erasures now leave 3 files.
The simulator's segments are so small that only 1 seed in 100 merges, so it was also run with a limit of eight segments: 900 seeds passed, of which 310 merged.

**Cost.** Merges start at cluster version 7, because the sixth release would use a superseded source beside the merged file. A byte is rewritten fewer than 11 times if a segment takes 1,024 merges of the smallest size (simulated).
The number of files follows the addresses that the log has used, including padding and refused rows. A restart still adds one or two files, since it skips addresses.
