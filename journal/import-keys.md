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

**Not fixed.** Stored keys of earlier releases. Their erased lines could lose the key, but the file's hash on all other lines would remain, so that would not be exact.
