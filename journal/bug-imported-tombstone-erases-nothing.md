# An imported tombstone erased nothing

**Found by** an independent tester (a model).

**Symptom.** After an import of `tagstore read` outputs from before and after an erasure, the event was erased for seconds. Then its data was served again.

**Cause.** A storage node masks an event by its position, but finds its bytes by the start of its append, which the tombstone states. The output of `read` has no keys, so each line had become its own append.
The tombstone named another append, and removed that one's result.

**Fix.** The import sets `indexInAppend` to that of the event in the file or in the store. It refuses a tombstone that does not follow its event.
An eraser that needs only the position was rejected: a key's row and a header in a reply have no events from which a node could tell that they cover it.

A store that has such a tombstone shows the event as not erased, so repeating `tagstore erase` removes it.

**Test.** `TestImportedTombstoneErasesAnEventOfAnotherGrouping`.

**Cost.** If tombstones name events before the file's first position, the import reads the store from the first of those to the last. Not measured.
