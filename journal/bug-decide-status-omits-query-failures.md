# Status omitted the failures of Query

**Found by** an independent tester (a model), clients.

**How it showed.** `Query` panicked in every call, and status showed no failure and no problem.

**Cause.** Such a call without a key is answered at once, and never reached the driver's monitor.

**Fix.** It is counted there.

**Test.** `TestStatusCountsAFailedQuery` in `client/decide`.

**Cost.** None.
