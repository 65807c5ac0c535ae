# Pages and updates that end between appends

## Problem

Pages ended at a size, parallel ranges at an arbitrary position, and the shared tail's updates at 1 MiB. A subscriber that commits each update
could thus expose one of a purchase's three events. Nothing that a reader received said which events form an append.

## Where the boundary comes from

| Option | Result |
|---|---|
| Equal timestamps | Rejected. A whole commit batch has one, and so has an unbounded range while the clock is behind |
| Contiguous log addresses | Rejected. Exact only for a read of all events |
| One more lookup at the end of each page | Rejected. It adds a round trip, and cannot mark each append in a stream of single events |
| A search in the partition's list of records, for each event | Exact for data of every release. Kept as the fallback |
| The event's index and an end flag in the posting | Chosen. The byte above the content hash was free |

The end flag is not needed for correctness. Without it, a full page could never tell that its last append is whole, and pages of two 1 MiB events would fetch each event twice.
The count of remaining events would identify an append and its end at once, but for older runs it is only in the log.

CPU time of one node, in ms, for 600,000 events of 100 bytes in appends of three, read over HTTP. Six runs each, alternating in sets of three.
The machine had a load average of about 60, and its noise exceeds the differences:

| Binary | Index runs | All events | 200 reads of one tag each |
|---|---|---|---|
| Fifth release | its own | 1,615–1,790 | 1,900–2,120 |
| New | its own | 1,260–1,915 | 1,340–2,250 |
| New | of the fifth release | 1,340–2,135 | 1,380–2,490 |

Two earlier comparisons, which did not alternate, showed the fallback 30 to 50% slower. In a profile of the read of all events it has 3.8% of the samples.

## Where pages are aligned

- The gateway leaves a last append that may be incomplete to the next page. Only the first append of a page may exceed its size.
- The end of a parallel range is arbitrary, so the reader of the ranges carries its last append into the next page.
  The first plan did only this, for all pages. That left the calls for single pages unaligned, and every subscriber could have held 9 MiB outside the read budget. Few reads may use ranges at once.
- A read that followed a moving head ended at a multiple of its range length. It now ends at a head.
- The decision engine needed no change: it already treats the state after a page with `HasMore` as stale.

## Streams of single events

An `id` only at the end of an append would make an `EventSource` deliver events twice after a reconnection, which breaks consumers that handle each event.
So each event keeps its cursor, and `endsAppend` tells where to commit. Events of JSON reads got no field, since `import` and `append` refuse unknown ones.

## What remains

A projection's results for one append may exceed the size of an append, for example one result for each of 4,096 events and the checkpoint. No single commit can hold them.
Refusing would stop the projection for good, so they commit in several steps.
