# A resumed import mixed two files

**Found by** an independent tester (a model).

**Symptom.** An interrupted `import --keep-positions` resumed with a file whose timestamps had been corrected, and timestamps then decreased.
A second file with equal events at later positions was refused.

**Cause.** The digest that identifies a file, and its derived keys, omitted positions, timestamps and receipts. Stored lines were compared only by key.

**Fix.** The digest covers them. With `--keep-positions`, each line up to the head is compared with the stored append. A file that changes between two passes of one run is refused.
A file that an earlier release imported is still recognized by its old keys. An export may repeat a key, so that every restorable history can be imported too.

**Test.** `TestUnfinishedImportResumesOnlyWithTheSameFile`, `TestImportWithPositionsComparesTheStoredEvents`, `TestEqualEventsImportAtLaterPositions`,
`TestFileThatAnEarlierReleaseImportedAddsNothing`, `TestRepeatedKeysAreRestored/Export`.

**Cost.** Not measured. At first, an import that the fourth release had left unfinished counted as another file, as the review by an independent tester (a model) found.
It now resumes (`TestImportThatTheFourthReleaseBeganResumes`).
