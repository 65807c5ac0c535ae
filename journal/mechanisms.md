# Inventory of mechanisms

At `6f562e1` the runtime packages had 586 numeric constants, and many control loops that each served one symptom. This is what became of them.
Admission is in [overload.md](overload.md). "Unmeasured" means that no run isolates the mechanism; the other figures are from the linked entries.

## Contended items

| Mechanism | Now | Gain alone |
|---|---|---|
| Turns with state handover | Kept, as the one [lock queue](lock-queue.md) | p99 322 to 170 ms |
| Demanded turns, gaps, reservations | Merged into it | See there |
| Racing mode, verification mode | Deleted | |
| Contention mode, `should_move` advice | Merged into [ownership](ownership.md) and [balancing](balancing.md) on the servers | |
| Holder and parked appends of a lane | Kept, only to defer writes that would lose | Unmeasured; releasing them early gave 208 to 240 [commits/s](storm.md) |
| Quota exemption of chain members | Merged into admission | Unmeasured |
| Local refusal of a known conflict | Kept | Bystanders' commit stage 2.3 to 1.6 ms |

## Failure detection and retries

| Mechanism | Now | Gain alone |
|---|---|---|
| Lookup hedge: factor, silence margin, peak silence, credits | Merged into `peerhealth`: one timeout and a retry budget | See [hedging.md](hedging.md) |
| Forwarder timeout, leader suspicion, isolation | Use `peerhealth.Health`, with their own limits | Unmeasured |
| Feed source, transfer peer | Use `peerhealth.Backoff`. Their timeouts follow the poll interval and the bytes, not a round trip | Unmeasured |
| Backoffs of calls, chains, campaigns, discovery and dials | Merged into `peerhealth.Backoff` | No change of behaviour |
| Seed polls | Kept: they triple, and a seed sets their pace | See [large-clusters.md](large-clusters.md) |
| Client session silence; range silence | Kept. They count ticks without received bytes, so a paused process or a large page is no failure | Ranges: 67–168 thousand events/s with two nodes stopped became 614–640, [with other changes](follower.md) |
| Routing sessions, connection keepalive, node heartbeats | Kept: both ends must agree on a fixed period | Unmeasured |

## Relays, pacing and batching

| Mechanism | Now | Gain alone |
|---|---|---|
| Heartbeat and map relays; request relays | Kept apart. Followers now relay requests too | See [large-clusters.md](large-clusters.md) and [sequencer-throughput.md](sequencer-throughput.md) |
| Feed through followers, and its pacing | Kept | Measured at 192 nodes |
| Prepare forwarding | Kept, for whole epochs | 43,400 to 64,600 appends/s on [one gateway](chain-gateways.md) |
| Home gateway, extra relays | Merged: the servers assign relays | Unmeasured |
| Frame budget, commit batch delay | Merged into [epochs](epochs.md) | See there |
| Merge pacing, copy pacing | Merged into one [background budget](hot-replicas.md) | See there |
| Raft pipelining, relay interval, executor batches, outbox handoff, replica task delay | Kept | Unmeasured |

## Modes with absolute thresholds

| Mechanism | Now | Gain alone |
|---|---|---|
| Fast subscription over ranges | Kept | 1.73 to 3.52 million [events/s](follower.md), with parallel encoding |
| Shared tail of subscriptions | Kept | Unmeasured |
| Direct or buffered log writes | Kept | p99 305–373 to [66–75 ms](storage-performance.md) with reads beyond the tail |
| Automatic role split | Kept as the default; roles can be configured | Unmeasured |
| Owner balancing, route by fold frequency | Merged into ownership | |
| Reno in place of BBR | Kept. `DisableSocketTuning` turns it off in the client | An echo's p99 54–80 to [13–15 ms](transport.md); not isolated on client sockets |
| Raw system calls in the client | Kept, under the same option | 41.5 to 35.8 µs per [purchase](decide.md) |
| Heap ballast, page mapping | Kept | Unmeasured |

## Caches, fast paths and own code

| Mechanism | Now | Gain alone |
|---|---|---|
| Narrow states, tag filter | Kept | Hot refusals' p99 123 to 47 ms |
| Running reads | Kept | 22% fewer bytes in a storm |
| Parse cache; summary cache | Kept apart, for large and small records | 30 to 5.7 µs per event; 18% to 9–11% of server CPU |
| Other caches of `Decide`, gateway, window, codec and index | Kept | Unmeasured |
| Software prefetch | Kept | See [conflict-window.md](conflict-window.md) |
| LSM index | Kept | 3.7 against 30 µs per record with [Pebble](index.md) |
| Record log, Raft storage, election timers, peer codec | Kept, for stable addresses and the simulator. The two logs share no framing | Unmeasured |
| Direct protobuf decoders and encoders | Kept | 35 to 2 allocations per append |
| Paged map of pending calls | Kept | Unmeasured |

## The same logic twice

Removed: the key lookup expressed as an append, a second galloping search, and prepare batching per replica set. Still twice: the event loop and the driver's loop, the two
checksummed logs, subscriptions in server and client, `ring`, paged tables, Bloom filters, rendezvous hashing, periodic deadlines and
the answer checkers. A fast subscription still polls the head with an empty range.
