# Bounded fan-out

## Problem

A busy lane sent every storage node a frame per epoch, and a packet costs a small machine about 65 µs. A lane therefore waits 0.65 ms per frame:
16 ms with 24 storage nodes, but 88 ms with 135. Placement let 48 nodes store and 64 serve, so 117 of 3,000 nodes worked.

## Options

| Option | Assessment |
|---|---|
| Direct, with longer or more frequent epochs | Measured below. It wins up to 48 storage nodes |
| Separate routers, or one per zone and group | Calculated only. Every byte crosses the network twice, about 14 µs per purchase, and an epoch depends on further machines |
| Routers that merge the rows of several lanes into one block | Not built. A block has one lease, and a router could then cause a wrong answer |
| **A replica routes for a group of whole replica sets** | The lane sends each block once, so the bytes only move from gateways to storage nodes. The router is the replica that has the checks, on which the epoch depends anyway |

The chosen design sends all replicas of a set through one router, so a lost router withholds a quorum until the lane bypasses it.
One router per zone would avoid that delay, for three times the lane's bytes. [With 24 storage nodes](append-latency.md) such forwarding had lost.

The route is part of the address, so a reply needs no table. That replaced the request relays, the followers' relays, the fallback voter's messages and the forwarding of status requests.
Heartbeat relays stay: they combine heartbeats and answer from their own map, whereas an envelope would make the leader answer every node. The decision engine's relays connect clients, not nodes.

Followers no longer relay for a few gateways. On 48 machines the commit stage took 12 ms without them, and 18 to 38 ms when the host starved one.

## Simulated

64 partitions, 2,000 appends/s per gateway with a key and two tags, 1.5 ms each way, syncs of 2 ms, one seed. The simulator has no processor time.
Frames are those that the busiest node of a role sends and receives in a second, without Raft, the feed and heartbeats.

| Storage nodes + gateways | Epochs | Gateway | Storage | Leader | p50, p99 in ms |
|---|---|--:|--:|--:|---|
| 24 + 19 | **Direct** | 3,220 | 2,480 | 2,430 | 32, 43 |
| 48 + 43 | **Direct** | 3,140 | 2,750 | 2,750 | 39, 56 |
| | Direct, twice as often | 6,350 | 5,600 | 5,510 | 32, 42 |
| | Routed | 2,340 | 4,220 | 5,230 | 35, 46 |
| 135 + 110 | Direct | 3,270 | 2,640 | 1,930 | 68, 113 |
| | Direct, twice as often | 6,530 | 5,280 | 3,690 | 47, 73 |
| | **Routed** | 2,830 | 6,410 | 9,670 | 43, 56 |
| 192 + 192 | **Routed** | 2,750 | 10,320 | 12,940 | 46, 60 |
| 192 + 100, one core each | Direct | 2,000 | 920 | 2,500 | 127, 272 |
| | **Routed** | 1,800 | 4,190 | 4,720 | 59, 79 |

A storage node's frames still grow with its group: it exchanges requests and replies with up to eight peers. Replies could share the frames of requests, for up to 8 ms more. That is untried.

With 96 storage nodes, the slowest append took 56 to 64 ms when a router was isolated, slow or cut from its peers. With one replica of every set lost it took 73 to 82 ms in eight seeds, and 81 ms without routers in one.

## Processes on one machine

`bench onsale --style limit` for 7 s, one run each. Other work kept the load average of the 32 cores between 25 and 180 and all nodes shared one disk, so latencies and processor times are only indications.
No run had a violation. Frames are all that the median node of a role sends in a second.

| Storage nodes + gateways, arrivals/s | Epochs | Frames: gateway, storage | Bytes per purchase: gateways, storage | µs per purchase: gateways, storage | p50, p99 |
|---|---|---|---|---|---|
| 48 + 16, 80,000 | Direct | 1,470, 590 | 1,550, 250 | 43, 87 | 75, 167 |
| | Routed | 990, 810 | 800, 1,440 | 36, 97 | 88, 311 |
| 48 + 16, 120,000 | Direct | 1,140, 400 | 1,230, 220 | 22, 41 | 77, 930 |
| | Routed | 1,000, 1,040 | 640, 1,020 | 27, 66 | 40, 106 |
| 192 + 8, 24,000, overloaded | Routed | 790, 210 | 1,000, 1,800 | 35, 367 | 253, 1,892 |
| 66 + 6, 24,000, 10 s, a zone paused for 2 s | Routed | 1,430, 610 | 740, 1,340 | 53, 281 | 28, 103; at most 153 |

Storage nodes pay for routing, and those of a hot partition limit a cluster, so routers start above 48 of them. 135 + 110 nodes with 110 clients overloaded the machine and gave no result.

## Wrong guesses

- **The bypass can follow the latency of routed answers.** Under load the direct copies won, so only fast answers were sampled, and 110 lanes repeated 104,000 requests in a third of a second. It now follows each node's own latency.
- **A router should hold a quorum until the checks are answered.** A dead replica with checks then got live routers avoided, and a dead one was chosen again. The wait is now 5 ms.
- **Late epochs are rare.** With one more hop most are, and each reply released a commit batch: 19,800 frames a second at a leader with 43 gateways. One release per interval leaves 6,000.
- **Checks that a bypass has answered are samples like others.** They raised the hedge delay to 70 ms, just when a lost zone needed hedges.

## Size

Lines without tests.

| | 51206d2 | Before | Now |
|---|--:|--:|--:|
| Routes and relays between nodes, with the lane's link to the leader | 1,091 | 668 | 748 |
| The balancer, which is unchanged here | 1,347 | | 1,323 |

## Open

- No router has run on separate machines. Do 96 machines meet the latency limit with direct epochs, or do they need routers?
- Reads do not use routers, so an epoch with reads has up to one more frame per replica set.
- Clients may use more gateways than the map prefers. The frames of storage nodes then grow in proportion.
