# A segment from before a wipe served erased data

**Found by** a developer (a model), while writing the test of an [unused file](bug-unused-segment-keeps-erased-bytes.md). The sixth release has it too.

**Symptom.** A node was wiped and refilled, and five customers were erased. A segment from a copy of its former disk was then put into `log/`. After a restart, the healthy node served the erased events.

**Cause.** A wiped log starts at a random address, so the old file could lie above the checkpoint. The replay took its spans for a repair's, and they superseded the erased blocks. Only files below the checkpoint counted as put back.

| Option | Verdict |
|---|---|
| Repeat the erasures for a span whose latest tombstone precedes the checkpoint's | Not built: a lagging group logs unerased events after the tombstone |
| Repeat them for every replayed span that supersedes the checkpoint | Not built: each crash during a relocation would read the whole log |
| The same, unless the span has the nonce of the checkpoint's latest one | Chosen |

**Test.** `TestFileFromBeforeAWipeThatIsReplayedServesNoErasedEvent`. On three real nodes, the sixth release served erased events 340 times in one run. The fix served none in two runs, and removed their bytes.

**Cost.** A node with tombstones reads its whole log at a start if it crashed between a repair or a relocation and its checkpoint, and the previous checkpoint had no span of that process. Not timed.
