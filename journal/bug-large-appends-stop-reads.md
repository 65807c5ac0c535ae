# A few seconds of large appends stopped all reads for minutes

**Found by:** independent tester (a model), record of requests.

**How it showed.** Six clients sent appends of 4,096 events with 64 tags to three nodes of two threads. All were acknowledged, and after 12 s of that no read was answered for over 200 s.

**Cause.** Such a record belongs to every partition, and they share its parse only while it is among the last 8 MiB. Once the backlog was longer, each partition parsed each record again, so the backlog grew itself. Every bound of the replica counted commits, so nothing pushed back.

**Fix.** No partition applies more than 4 MiB of records from 64 KiB ahead of the slowest one that does not wait for a peer. Beyond a backlog of 8 MiB of them, prepares with such a record are refused as overloaded. Advancing the partitions together only within one task was tried first, and failed: full memtables put them in different tasks.

**Test.** `TestBacklogOfLargeRecordsIsBoundedAndAppliedTogether`. In the first case reads now returned 3.5 s after the load, and 9 s after 30 s of it, on a machine with a load average of about 60 on 32 cores. So the stall no longer grows with the load, but a read can still time out during it on a node that is short of processor time.

**Cost.** Large appends get `overloaded` sooner. A partition whose task or flush stalls holds up the others once it has 4 MiB of large records to apply. Throughput was not measured.
