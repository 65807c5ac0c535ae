# Appends with many distinct tags exceeded the memory setting

**Found by** the developers, in [the measurements of credit](credit.md).

**How it showed.** Twenty appends with 262,144 distinct tags each took three nodes of 256 MiB to between 208 and 512 MiB.

**Cause.** A partition stopped applying only once it had a frozen memtable and a full second one. While it waited for one of the node's eight flush slots, its first
memtable grew without bound, and one that a single record had overfilled still counted as one. Such memtables were then recycled with their capacity.

**Fix.** The backlog counts all bytes beyond one memtable, overfilled memtables are not recycled, and the parse cache allocates a record's tags once.

**Still open.** A record is indexed whole, so one such append takes about 34 MiB of memtables (calculated) whatever the setting. In four runs after the fix, the twelve nodes peaked at 206 to 237 MiB,
except for one at 287 MiB, which also received the requests. `TestIndexOfOneAppendWithManyTagsStaysWithinItsMemtables` is expected to fail.

**Tests.** `TestMemtableThatWaitsForAFlushIsBounded` and `TestRecordLargerThanBothMemtablesIsFlushedBeforeTheNext`.

**Cost.** A partition whose flush is late now waits sooner. The twenty appends took no longer; other loads were not measured.
