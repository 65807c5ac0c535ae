# A changed file without keys was imported twice

**Found by** the developers.

**Symptom.** After one line was added to a file without keys, a second import appended all its events again.

**Cause.** Derived keys depended on the whole file, so two files never shared one.

**Fix.** A derived key now names the event and its number among the equal ones of the file, and the append's command hash names the file. A stored key of the same
file is skipped. One of another file is ambiguous, since two files may describe two equal events. The import then refuses, and `--equal-events` states which is meant.
Skipping by default would lose events silently, and a scan of the store would cost its whole size.

Files that were imported under keys of the whole file are recognized only if unchanged: by earlier releases, with `--keep-positions`, with `--equal-events append`, or with receipts on lines without keys.

**Test.** `TestChangedFileWithoutKeysIsNotImportedTwice`.

**Cost.** A program that imports different files with equal events and no keys needs `--equal-events append`. Such appends have a receipt of 8 bytes.
