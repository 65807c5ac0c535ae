# Without free inodes, appends were acknowledged and reads stopped

**Found by** an independent tester (a model), storage.

**How it showed.** Nodes acknowledged over 50,000 events on a file system with free bytes but no inode. Reads of the tag then failed, and neither the status nor the log named the disk.

**Cause.** A flush that found no space was only repeated. Once both memtables were full, the partition applied nothing more.

**Fix.** While a flush or the checkpoint finds no space, the disk counts as full: the node refuses prepares and the status says so. The memtable may exceed its size
meanwhile, so that the appends already acknowledged can be read. The same holds when bytes or a quota run out.

**Tests.** `TestNodeWithoutInodesRefusesPreparesAndReadsWhatItAcknowledged`.

**Cost.** While flushes fail, the memtables grow by the appends in flight and by the index of up to 8 MiB of fetched records.
