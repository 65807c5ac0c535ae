# Reads took a gateway to several times its memory

**Found by:** independent testers (models).

| Trigger, at 512 MiB | Peak in MiB | Cause | Now |
|---|--:|---|--:|
| One read whose 1,024 items match the same append. It did not end either | 2,416 | The page kept the replies of every item until the append was complete | 121, after 0.2 s |
| 20 readers of an append with a million metadata entries | 1,151 | A page was charged its encoded size, and only after it was decoded | 212 |

**Fix.** A page compacts its replies after each 8 MiB: it keeps each event once, and ends after the append that fills it. In a long query, items that differ only in their types share requests.
If more than four sources are still inside the first append after 2 MiB or six rounds, the page reads that append once without a query, and selects the matches itself.
The lane asks for the decoded size before it allocates it; see [the design](memory-plan.md). The reads of erasures, of the subscription tail and of scoped key lookups now use the same budget.

**Found by the new test.** Concurrent reads of one large append filled each link of a replica with up to 64 MiB of replies. Large replies now share one bound. With a single gateway that barely lowers the peak,
so `TestLookupsOfALargeAppendStayWithinTheMemory` passes on the earlier code too.

**Tests.** `TestRepliesOfOverlappingItemsStayWithinAFewPages`, `TestAppendThatManyItemsShareIsFetchedOnce`, `TestCompactedPagesOfDisjointItemsEqualTheModel`, `TestPageIsDecodedOnlyWithinItsReservation`,
`TestReadWithoutMemoryForRangesHoldsNoPageWhileItWaits`, `TestLargeRepliesToStalledPeersShareOneBound`, and on real nodes `TestReadsAndSubscriptionsAtTheLimitsStayWithinTheMemory`,
`TestSmallestNodeAnswersReadsAndSubscriptionsAtTheLimits` and `TestLookupsOfALargeAppendStayWithinTheMemory`.

**Wrong guess.** Dropping repeated events alone is no bound: each item also reads beyond the append, to events of its own.
Compaction bounded the memory but not the time: four reads of 1,024 items with different tags did not end in 60 s, and now take 13 s on a busy machine.

**Cost.** Of 60 such reads of metadata, 13 got `overloaded` after waiting 4 s. While a replica set is lost, each item fetches a shared append for itself.
