# The conflict window

## Problem

The leader decides every append on one core. A table of the latest position per tag answers plain
conditions, but chains and limits need exact totals, and `customer AND show` must match within one
event. The goal was 0.5 µs per purchase.

## First design

Each type, tag, (tag, type) pair and key has a list of 64-byte postings in one ring. A posting holds
the running total before it, and skew-binary jump links find the first posting of a range in
O(log n). An item with several tags walks its rarest tag. Two hot tags in one item cost time linear
in the rarer one's events since the checked position.

Eviction options, compared on paper:

| Option | Assessment |
|---|---|
| Open addressing with deletion | One more random access per evicted posting. |
| Two generations of tables | Every miss probes twice, and most probes miss. |
| Fixed 8-slot buckets that evict their oldest entry | One full bucket would shorten the whole window. |
| Collision chains through the ring, newest first | The first version (commit efa8ecd): all links point backwards, so eviction is one assignment. |
| 7-slot buckets with signatures, which overflow into the next bucket | The second version: eviction is still one assignment, and a search rarely loads another list's posting. |

## Numbers of the first version

`go test ./internal/cluster/sequencer/window -run '^$' -bench .`, on a shared 32-core AMD EPYC with a load average
near 15. Three alternating runs, in ns per purchase, with the window full:

| Variant | 65,536 events | 524,288 events |
|---|---|---|
| Prefetch of buckets within one request | 979, 1154, 928 | 1289, 1765, 1578 |
| Prefetch of three levels for 16 requests | 721, 842, 778 | 981, 962, 771 |
| The same with huge pages (chosen) | 787, 764, 718 | 807, 848, 722 |
| The chosen variant with batches of 1 | | 1100, 1087, 1293 |

The first guess, that bucket misses dominate, was wrong: half of the profile was the postings behind
the buckets. Huge pages help only the large window.

The goal is missed: 0.8 µs is a quarter of a core at 300,000 purchases/s. The remaining profile is
22% prefetching postings and 14% buckets that were not prefetched.
Later changes are in [sequencer-throughput.md](sequencer-throughput.md).

## Totals on demand

A dependent cache miss costs 210 ns on this machine, and one that overlaps others 22 ns, with or without
huge pages. An insertion loaded the bucket, the list's latest posting, its jump target and its type, all to maintain
totals that most lists are never asked for. The floor is one bucket per key and tag.

Now a bucket compares signatures only, and a 40-byte posting links to the chain's previous one without loading it. A guard walks
up to 8 postings. For a longer list it builds running totals, which later guards extend at either end.

| `BenchmarkDecidePurchase`, 524,288 events, Zipf shows | ns per purchase, alternating |
|---|--:|
| Totals at insertion (last in commit `f5fb22d`) | 492, 533 |
| Totals on demand (**chosen**) | 350, 366 |

The estimate was 200 ns. It ignored that about 60% of these guards match recent events, and so pay for a walk or a cache anyway.

The price: the first guard that reaches far back on a hot tag is linear, not logarithmic. The budget of about 10 ms, which applied only to
items with several tags, therefore covers all guards. An abandoned walk keeps its progress, and the partitions answer instead.
It did not occur in two runs of `onsale` at 310,000/s.

| Also tried | Result |
|---|---|
| Doubling the totals' slices, and trimming them in place | 513 and 522 to 504 and 462 ns on a loaded machine; 64 to 2 bytes allocated per purchase. Kept. |
| A binary search with probes independent of the length | 12% of the profile. Replaced by a search from the end that remembers its last result. The model test caught that a prepended event must invalidate that result. |
| Loading the ends of the rings before writing them; storing structs field by field | No change in two runs each. Removed. |
