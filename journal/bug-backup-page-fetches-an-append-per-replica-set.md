# A page of a backup fetched one append from each replica set

**Found by** a model that ported the earlier gateway's tests to the lane.

**Problem.** Each replica set gets a share of the page's 2 MiB, but always returned its first append. With 20 sets and appends of 1 MiB, the lane held 20 MiB and used 2.
Appends of 8 MiB on 64 sets would take 512 MiB (calculated).

| Option | Result |
|---|---|
| Stop before any append that passes the share, and fetch the page's first one alone | Not built: once appends exceed the share, each takes two round trips |
| Withhold only an append that alone exceeds the share, and request the first of those again until the page is full | Chosen. Small appends take one round trip as before, and large ones two per page |

**Tests.** `TestPageOfAppendsFetchesFewLargeAppends`, `TestPagesOfSmallAndLargeAppendsCoverTheLog` and `TestStrictReadOfAppendsReturnsNoneAboveMaxBytes`. The speed of a backup was not measured again.
