# Each restart stores tag lists again

**Found by:** an independent tester (a model). **Open**, and without a test.

**Symptom.** With 200,000 events of 8 or 9 tags, each restart added a run of 12 MiB to `index/tags`. A single node with 157 MiB free refused appends after 2 to 4 restarts. Totals stayed right.

**Cause, inferred from the files.** A start applies the log again from the partitions' last runs, and adds the tag lists of those events to the shared shard, although its runs have them.
