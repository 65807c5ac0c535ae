# Slow subscribers delayed other clients' reads

**Found by:** independent tester (a model), Go client.

**How it showed.** Beside 30 subscribers that took 12 ms per event, the delivery or read of one event of 16 KB took 1.5 s.

**Cause.** The slow subscribers held all full pages. A read whose first event did not fit its small page, or only its lookup's share of that, waited for one of them.

**Fix.** Such a page is repeated with four times the size from the pool of small pages, up to 2 MiB, which fit any event. The gateway gives the whole page to the lookup with the first event. A read waits only if that pool and its fair share of it are used up too.

**Test.** `TestLargeEventDoesNotWaitForPagesOfSlowClients`, and a new assertion in `TestPagesConcatenateToModelRead`. The first case now takes 7 ms and 1 ms.

**Cost.** On a node without free full pages, up to four repeated reads for an event of 1 MiB.
