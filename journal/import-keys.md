# Derived keys that survive an erasure

**Problem.** `import` gave a line without a key the SHA-256 of its event as its key, and the hash of the whole file as its command hash. An erasure keeps keys,
so an export, a backup or a key lookup confirmed a guess of the erased data. An independent tester (a model) found it.

The keys had two jobs: a repeated import adds nothing, also after a restore, and an edited file is refused at its first equal event. The second is an index of the data,
and any such index that travels with a backup is the leak.

| Option | Why not, or its cost |
|---|---|
| Key the hashes with the cluster's secret | A restored cluster has another secret, and would add the file again |
| A secret that travels with backups | The backup then confirms the guess |
| Remove the key of an erased line on output | The file's hash stays on the other lines. A hash without the data cannot tell two files of one shape apart, and the equal lines of the second would be dropped silently |
| Number the imported events of each type and tags | Files without tags collide on every line, and so do the exports of two stores |
| **Keys from what an erasure leaves, and a read of the store for equal events** | The read costs the store's size, which [an earlier fix](bug-changed-file-imported-twice.md) had rejected. An empty store and lines with keys cost nothing |

Files of one shape differ by a number, which the cluster's ID qualifies so that two stores' exports never collide. The import tries each such file of the store, and the keyed digests of the
key lookups tell whether it is this one. Concurrent and interrupted imports of one file choose the same number.

**What is weaker.** Two concurrent online imports of different files no longer stop at an equal event. An erased event may equal any line of its shape, so such a line is refused. That includes the repetition of a file after an erasure and a restore, which used to succeed.

**The first version was wrong in five ways**, which an independent tester (a model) found. It skipped a line that might be an erased one, and so dropped new data after a restore. It let a file adopt the keys of one that had skipped lines.
And three repetitions stored erased data again. Guessing in either direction loses or leaks, so the import now refuses.

## Not fixed: the keys that earlier releases have stored

The hash is not only on the erased line. A file of two lines was imported by three releases' binaries, once with `Ada` and once with `Eve` in the first line. The stores with `Ada` were upgraded, and that line was erased.
The export's **second** line, which no erasure matches, told the two files apart each time:

| Release | What the second line keeps |
|---|---|
| First, fourth | Its key, `import:FILE:2`, where FILE hashes all lines |
| Fifth | Its command hash, which hashes all lines |

A lookup of the first line's key confirmed the guess too. So whoever reads the other lines can test a guess, as long as any append of the file has its key and command hash.

| Option | Why it is not exact, or changes the format |
|---|---|
| Omit an erased line's key from exports and backups | The test would pass, while the other lines, the key lookup, a resend and the disks still confirm the guess |
| Omit all such keys from every output, and refuse lookups and appends that have one | The disks keep the hashes, though an erasure promises to remove bytes. A restore would lose keys of stores that never erase |
| Let a tombstone remove the keys and command hashes of the whole file | A tombstone names one position, and every replica, standby and backup run derives the same bytes from it. This needs a new kind of tombstone, and a removal of keys from the index, where they never expire |
| Replace the keys during the conversion to data format 6 | The converted store would differ from its own backup, which then cannot be continued, and a restore would bring the hashes back. The keys are also all that makes a repeated import of a file of the first four releases add nothing. And a client may have chosen a key of that form |

The nearest of these was built: an export that replaces every such key with the position, and drops its command hash. The export then confirmed no guess, but the import of another store's export
was no longer refused at its equal events (`TestContentKeysOfTheFifthReleaseAreRecognized`). It left the lookup, backups and disks as they were, so it was dropped.
No design can do both: a store that recognizes the repeated import of the original file, and imports one with other data, [confirms a guess](bug-retry-confirms-erased-data.md) to whoever may import.

The remedy is therefore the operator's: export, remove those keys and command hashes, and import with `--keep-positions` into a new cluster. For all three stores, that left none of the hashes, and the erased event stayed erased.
