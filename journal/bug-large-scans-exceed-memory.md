# Lookups of a large append took nodes beyond their memory

**Found by:** independent tester (a model), record of requests.

**How it showed.** 64 clients looked up the key of an append of 8 MiB. Nodes of 256 MiB peaked at 565 to 699, and other appends took a second.

**Cause.** A replica bounded its running scans by count, and each held about three copies of the record.

**Fix.** Scans from 256 KiB have a queue of their own, and start only while the running ones read less than an eighth of the replica's memory.

**Test.** In the block store, `TestRunningReadsFitTheirShareOfMemory`; on a real node, `TestLookupsOfALargeAppendStayWithinTheMemory`. The first case now peaks at 167 MiB, and other appends have a median of 7 ms.

**Cost.** Fewer large reads run at once on a small node; not measured.
