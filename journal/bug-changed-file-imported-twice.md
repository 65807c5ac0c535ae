# A changed file without keys was imported twice

**Found by** the developers.

**Symptom.** After one line was added to a file without keys, a second import appended all its events again.

**Cause.** Derived keys depended on the whole file, so two files never shared one.

**Fix.** A derived key now names the event and its number among the equal ones of the file, and the append's command hash names the file. A stored key of the same
file is skipped. One of another file is ambiguous, since two files may describe two equal events. The import then refuses, and `--equal-events` states which is meant.
Skipping by default would lose events silently, and a scan of the store would cost its whole size.

Some lines have keys that name their file, and are recognized only in that file, or by [`skip`](bug-skip-ignores-appended-events.md): lines with a receipt, and those imported by earlier releases, with `--keep-positions`, or with both `--online` and `append`.

**The first fix lost events**, as an independent tester (a model) found in its review. Only the validation compared the command hash, and only for lines without a key. So two concurrent
online imports, or the export of another store, had their equal events skipped. Now the gateway compares it too, and a content key counts wherever it comes from.
One line with a receipt also switched the comparison off for its whole file.

**Test.** `TestChangedFileWithoutKeysIsNotImportedTwice`, and `equal_events_test.go`.

**Cost.** A program that imports different files with equal events and no keys needs `--equal-events append`. Such appends have a receipt of 8 bytes.
