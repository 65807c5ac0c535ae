# Appends just under 64 KiB still stopped all reads

**Found by** an independent tester (a model), reviewing [the fix for large appends](bug-large-appends-stop-reads.md).

**How it showed.** 48 clients sent records of about 50 KB with 8,320 tags for 12 s. Every read was then `unavailable`, in one run for 112 s.

**Cause.** The bound on the backlog counted records from 64 KiB, but the parse cache holds them from 1 KiB. Once the backlog exceeded the cache, each partition parsed each record again.

**Fix.** A record from 1 KiB is also large if it has 16 tags. While one may be pending, every record that passes through the cache counts towards the bound.
A load of records with few tags is not limited, since few partitions parse each.

**Tests.** `TestBacklogOfMediumRecordsIsBoundedIfTheyHaveManyTags`. In two runs of the tester's load, 14 of 15 reads succeeded, the last within 1 s of the last append.

**Cost.** The machine decodes the event headers of each record from 1 KiB to 64 KiB, up to the 16th tag; not measured. Such appends can now be refused as overloaded.
