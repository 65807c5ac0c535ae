# Deferred records kept a copy from reaching the head

**Found by** an independent tester (a model), in a review of [deferrals](bug-large-records-congest-a-slow-link.md).

**How it showed.** Three nodes of two cores, 20 ms apart by round trip, took 60 appends of 300 KB per second. One that had been down for 15 s had not caught up 76 s later,
and a fourth had received no partition after 65 s. Before the deferrals, each took under 4 s. With 2 ms and 250 appends per second the returning node also fell further behind.

**Cause.** Each record above the range size was deferred, and confirmed only once all before it were stored: one record per round trip.

**Fix.** Only records above four times the range size are deferred, and a copy confirms as many at once as fit into its window. The three cases then took 3 to 4 s.

**Test.** `TestRoundTripsOfLargeRecordsOverlapInACopy`.

**Cost.** Until a partition has failed twice, a resend can duplicate records of up to four ranges: moves of 30 appends of 960 KB over 0.5 MB/s took 93 s instead of 76.
Longer records still take two round trips. At 40 appends of 1.2 MB per second a node caught up in 18 s; in 7 s without deferrals, and not within 82 s before this fix (one run each).
