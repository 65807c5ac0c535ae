# A backup of large appends that follow small ones exceeded `memory`

**Found by** an independent tester (a model), operator's tools.

**How it showed.** With 20,000 small events and then 100 appends of 8 MB, a backup took 54 s, and a node with `memory` of 256 MiB reached 405 MiB.

**Cause.** A range is sized from the latest page, so it had thousands of positions when the large appends began. Each of 64 partitions returned its first record in it, whatever its size, and the gateway dropped all but one page.

**Fix.** Record lookups use `StrictMaxBytes`, as reads of events do: a partition reports the position and size of a record that exceeds its share, and the gateway fetches only those that fill the page.
Shorter ranges in the tool would have left the nodes unbounded for other callers.

**Tests.** `TestPageOfRecordsFetchesFewLargeRecords`, `TestStrictRecordLookupReadsNoRecordBeyondMaxBytes`. The same backup takes 3.8 s, with a peak of 160 MiB (one run).

**Cost.** One more round of lookups for a page with a record above its partition's share.
