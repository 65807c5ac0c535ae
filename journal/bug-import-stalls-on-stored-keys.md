# An import stalled on keys that alternate with stored ones

**Found by** an independent tester (a model), operator tools.

**Symptom.** With every second key of 20,000 lines in the store, the import made 80 lines/s, with the cluster offline, and a node wrote 949 MiB.

**Cause.** A duplicate fails the rest of its chain. The command then sent up to 8,192 appends again, which the replicas stored each time.

**Fix.** Validation records which appends the store has, and which repeat an earlier line. Only the others are sent.
The same case then took 1.2 s, and the node wrote 1 MiB (one run, three nodes on a shared machine).

**Test.** `TestImportSendsOnlyTheMissingAppends`.

**Cost.** Three bytes of memory per append. Lines without a key are now looked up too, if the store is not empty.
