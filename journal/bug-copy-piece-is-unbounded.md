# A piece of a copy had no bound in bytes or in memory

**Found by:** independent testers (models), in four ways.

| Trigger | Symptom | Cause |
|---|---|---|
| Large appends among many refused ones | The returning node never caught up, and its peers took 2 to 4 times their memory | A row's size was the mean of its block. Replies passed 128 MiB, which the receiver drops and requests again. |
| Events that compress a thousandfold | A peer took 2,083 of 512 MiB | A rebuild kept every decoded item of the piece. |
| Small events with 60 tags | The receiver took 329 of 256 MiB | Pieces and retained blocks were counted in logged bytes, which omit the tags: 15 bytes per event, against 1,000 decoded. |
| The upgrade's comparison, with appends of 8 MiB | 663 of 256 MiB | All comparisons ran at once, and asked again while a reply was being hashed. |

**Fix.**

- Both ends bound a piece by its *weight* (`piece_weight.go`): the largest of its encoded bytes, its decoded columns, and a sixteenth of its decoded items.
  A row weighs the stored lengths of its own items. Each visited block counts whole toward a second bound of 8 MiB. The receiver retains blocks by weight too.
- A rebuild decodes one item at a time.
- `MaxPiecesAhead` comparisons run at a time. One that is not accepted within 2 s lets the others run, so an absent peer blocks only its own partitions.
  A peer serves comparisons as copies, and needs 32 MiB of the storage's memory for each piece that it builds at a time.

No message has changed. A peer of the previous release still builds unbounded pieces until it is upgraded.

**Rejected.** Charging a row the whole chunk that it touches is simpler, but overcharges the sparse copy of a learner by the number of rows in a chunk, and every reply would then end early.

**Result.** One run each on a busy machine, peaks in MiB: the storm's catch-up ends in 4 s with 343 of 512; the move of compressible events 162 of 512; the small events 217 of 256; the comparison 256 of 256.

**Tests.** `TestRefusedRowsDoNotEnlargeAPiece`, `TestRebuildOfAPieceHoldsOneDecodedItemAtATime`, `TestCopyOfEventsWithManyTagsRetainsBoundedColumns`, `TestComparisonsTakeTurnsWithinMaxPiecesAhead`.
