# The sequencer's ceiling

## Problem

Every append passes through one goroutine of one leader. The aim was 1,500,000 commit requests/s at
no more than 100 bytes each, which allows 0.67 µs of serial work per request.

## Method

    GOMAXPROCS=8 go test ./internal/sequencer -run '^$' -bench Commit -benchtime 4000000x

Three voters and four load generators share one process, with loopback sockets and fsync. Requests have
the shape of a purchase, and each generator keeps 8 batches outstanding. No replica reads the feed. The
32-core machine was shared, at a load average of 18 to 52, so the figures are low and noisy.

## Results

Batches of 512; the builds ran alternately, three times each.

| Build | Requests/s | Leader loop per request |
|---|--:|--:|
| First version | 335,000 / 447,000 / 381,000 | 2.2 to 2.9 µs |
| Window buckets prefetched 16 requests at a time | 553,000 / 652,000 / 656,000 | 1.5 to 1.8 µs |
| Also commit lists read in place, not decoded by the generic codec | 648,000 / 760,000 / 745,000 | 1.3 to 1.5 µs |

The leader receives 87 bytes per request and sends 21, to both followers and the gateway together.
The size aim is met. **The rate aim is missed by half.**

With batches of 32 the rate was 259,000 to 304,000/s. Only 1,024 requests are then outstanding, so the
commit latency bounds it: the leader loop was about 60% busy.

The conflict window takes about 1.0 µs of the remaining 1.3, and the feed about 0.2. One guess was
wrong: a window 16 times smaller, to save cache misses, gave only 655,000 / 800,000 / 746,000 against
618,000 / 687,000 / 693,000. The next step would be to split the window's lookups over several cores.

## Choices made without a comparison

- **Entries are readable before they are durable.** Only votes and acknowledgments wait for the fsync.
  etcd raft's asynchronous mode otherwise applies only locally synced entries, so a leader's slow disk
  would delay every verdict although both followers had stored the entry.
- **At most four entries are in flight.** Beyond that the open entry grows, so Raft's cost per entry is
  shared by more requests as load rises, and an idle leader proposes at once.
- **One log file and one snapshot file**, each replaced by rename. Truncation rewrites the few entries
  after the snapshot, which avoids segment bookkeeping. One frame per fsync makes any intact frame after
  a bad one proof of damage.
- **The feed is a queue per partition**, not one shared list, so a dead partition retains only its own commits.
- **Elections use the machine's own random source.** Followers do not tick Raft, whose timeouts come
  from `crypto/rand`, so a simulation replays from its seed.
