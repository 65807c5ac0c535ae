# Appends with many distinct tags exceeded the memory setting

**Found by** the developers, in [the measurements of credit](credit.md).

**How it showed.** Twenty appends with 262,144 distinct tags each took three nodes of 256 MiB to between 208 and 512 MiB.

**Cause.** A partition stopped applying only once it had a frozen memtable and a full second one. While it waited for one of the node's eight flush slots, its first
memtable grew without bound, and one that a single record had overfilled still counted as one. Such memtables were then recycled with their capacity.

**Fix.** The backlog counts all bytes beyond one memtable, overfilled memtables are not recycled, and the parse cache allocates a record's tags once.

Nodes then still reached 287 and 300 MiB. A heap profile showed 40 MB of parses of records that every partition had applied, and 75 MB of memtables, including the arrays that they had outgrown.
The parse cache now drops applied records and takes 24 bytes per tag instead of 32, which gave a peak of 265 MiB. A memtable also grows only once for a record with many tags.
With both, the nine nodes of three runs peaked at 182 to 242 MiB.

**Still open.** A record is indexed whole, so one such append takes about 34 MiB of memtables (calculated) whatever the setting. Bounding that needs runs that end within a record, which is a change of
the disk format and of every lookup. `TestIndexOfOneAppendWithManyTagsStaysWithinItsMemtables` is expected to fail.

**Tests.** Those of this fix were removed with its memtables and the parse cache. In the entry index, `TestFullDiskCausesABacklogAndNoWrongAnswer` covers the backlog of memtables that await a flush,
and `TestMemtablesOfManyPartitionsStayWithinTheirShareOfMemory` their memory with many tags. `TestMemtablesLeaveLittleGarbageWhileOneAppendWithManyTagsFillsThem` bounds what their growth allocates. The parse cache is gone, and so are its tests.

**Cost.** A partition whose flush is late now waits sooner. The twenty appends took no longer; other loads were not measured.

**With the entry index,** which replaced these memtables and their tests, such an append takes 27 MiB (measured). That just fits the share of a node of 256 MiB. The expected failure now has the share of one of 128 MiB.
Filling the hash tables to seven eighths instead of half gave 24.5 MiB instead of 26.5, against a share of 13.5, and was undone. The postings alone take 16.5 MiB (calculated), so a fix must store an event's fields once for all its tags, which changes every reader of a memtable.

**Measured again,** with one request at a time on three nodes. Refusing such appends on a small gateway would protect neither its replicas nor its readers, so that was not built.

| Highest peak in MiB, at a `memory` of | 128 | 192 | 256 |
|---|--:|--:|--:|
| 262,144 tags: the gateway, which also stores | 164 | 208 | 238 |
| The same: the other replicas | 149 | 151 | 234 |
| A million metadata entries: the gateway of the append | 168 | 183 | 225 |
| The same: the gateway of a read | 137 | 163 | 171 |
