# Subscribers took a node to several times its memory

**Found by:** independent testers (models).

| Trigger | Peak in MiB | Cause | Now |
|---|--:|---|--:|
| One append of 8 MB, for 400 live subscribers | 4,353 of 2,048 | Each copied and encoded the append without credit. Only catch-up reads were charged | 739 |
| 1,000 idle subscriptions of 1,024 tags | 889 of 512 | The tail's index had two maps for each tag, and was not charged | 125, with 173 admitted |

The queues had a bound for each subscriber and none for all. The tail's reads, and the pages that a stalled delivery kept alive, had none.

**Fix.**

- A live update takes credit before it leaves its queue. A subscriber that waits, here or in its own read, gets heartbeats.
- Pages are counted by references, and queues by capacity, in one share. Beyond it the tail detaches subscribers, which continue with their own reads, and disconnects those that have stalled with a page.
- The index takes a third of the memory, is charged at admission, and shrinks again.
- JSON is encoded and written in parts of 384 KiB.

**Tests.** `TestReadsAndSubscriptionsAtTheLimitsStayWithinTheMemory`, `TestWideSubscriptionsStayWithinTheMemory`, `TestQueuesAndDeliveriesAreChargedUntilTheyEnd`, `TestIndexStaysWithinItsEstimateAndShrinks`.

**Rejected.** Charging a slow subscriber for the pages that it keeps alive counts one page thousands of times, and would take the memory of appends.

**Cost.** Few subscribers receive a large append at a time. On a busy machine, a node of 512 MiB took 34 s to send two appends of 8 MB to 300 subscribers.
