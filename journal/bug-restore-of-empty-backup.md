# A restore that ended at position 0 omitted the position check

**Found by** an independent tester (a model), operator tools.

**Symptom.** After the restore of an empty store's backup, a condition with a lost position passed, and a seat sold twice.

**Cause.** The shared position 0 also meant "never restored".

**Fix.** `protocol.Fork` tells the two apart. Its encoding keeps the meaning of every value of format 4, and an entry of that format is applied as before.
`cancel-restore` before the first append now sets the fork too, and so does `import --keep-positions` of an empty export, which the review of this fix found.

**Test.** `TestImportOfAnEmptyExportForksAtZero`, `TestRestoreOfAnEmptyBackupForksAtZero`, `TestForkAtZeroIsStored`, `TestForkOfFormat4KeepsItsMeaning`.

**Cost.** Data format 5.
