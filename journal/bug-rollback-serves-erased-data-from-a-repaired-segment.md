# After a rollback, the sixth release served erased data from a repaired segment

**Found by** a tester (a model), on three real nodes at cluster version 6. An unreleased [fix](bug-unused-segment-keeps-erased-bytes.md) had caused it.

**Symptom.** Peers repaired a lost segment of a node. The node was rolled back, the file was put back, and customers were erased. The healthy node then served 87 to 100 erased events, also after the next upgrade.

**Cause.** The checkpoint kept the address of the repaired segment among the missing ones, on the assumption that the sixth release reads that list in the same way. It does use the file, but in a store without tombstones it does not purge it.
A later erasure then reached only the repaired copy, while the index still located the events in the file.

| Option | Verdict |
|---|---|
| Store a repaired address plus 1, which the sixth release keeps and never matches | Not built: it rests on a second assumption about how that release reads the list |
| Keep repaired addresses only from cluster version 7 | Chosen. At version 6 the list means what it did in the release |

**Test.** `TestCheckpointOfTheSixthVersionListsNoRepairedSegment`. With an erasure without matches before the rollback, the tester's script served 82 erased events before the fix and none after it, in one run each.

**Cost.** As in the sixth release, a file whose repair ended at version 6 keeps its erased bytes if it returns. They are never served.
