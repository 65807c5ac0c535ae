# A backup kept a mistaken erasure once the ordinary event was erased too

**Found by** an independent tester (a model), in the fix for [ordinary events](bug-earlier-event-taken-for-tombstone.md).

**Symptom.** The sixth release erased an order in a backup, because an ordinary event named it. That event was then erased, or named itself. After the upgrade and another run, a restore still lacked the order's data, which the source had.
Also, `import` refused an earlier release's ordinary event whose data named a position but no type.

**Cause.** The first run took the positions to repair from the readable events of a tombstone's shape, and an erased one names nothing. The import validated each line as a tombstone before it marked the ordinary ones.

**Fix.** The first run reads the segments that were ever replaced. If one has an erased or marked event of the erasure type, it takes all their erased events as the store has them.
Doing so without that condition would copy those segments again for everybody, and undo real erasures whose tombstones a restored source lacks.
A line with a position that names no valid type is ordinary, since no store writes such a tombstone.

**Tests.** `TestNextBackupBringsBackAMistakenErasureWhoseOrdinaryEventIsErased`, `TestImportTakesAnExportedEventThatNamesNoTypeForAnOrdinaryOne`. The tester's script passes with the binaries of the fifth and sixth releases.

**Cost.** The first run after the upgrade decodes each replaced segment once more. Not timed.
