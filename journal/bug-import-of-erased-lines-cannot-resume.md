# An import with an erased line could not be resumed

**Found by:** an independent tester (a model).

**Symptom.** A file without keys had an erased event, and a later one with the same type and tags. After an interruption between them, every repetition was refused, and an offline import left the cluster closed.
Since online imports plan again after a change of leader, that stopped them too.

**Cause.** A new line is refused if the store has an erased event that it may repeat. That count included the file's own earlier lines.

**Fix.** An erased event under the key of an earlier line belongs to that line, and no longer counts. An erased event that a line only matches by content still does, since it may be the original of another line.

**Test.** `TestImportResumesAfterAnErasedLine`.
