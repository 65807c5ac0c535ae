# Bounded fan-out

## Problem

A busy lane sent every storage node a frame per epoch, and a packet costs a small machine about 65 µs. A lane therefore waits 0.65 ms per frame:
16 ms with 24 storage nodes, but 88 ms with 135. Placement let 48 nodes store and 64 serve, so 117 of 3,000 nodes worked.

## Options

| Option | Assessment |
|---|---|
| Direct, with longer or more frequent epochs | Measured below. It wins up to 48 storage nodes |
| Separate routers, or one per zone and group | [Built later](#routers-on-idle-machines) for clusters with idle machines. Every byte crosses the network twice, about 14 µs per purchase, and an epoch depends on further machines |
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

## Machines of one core

At 0b4a788c, 300,000 purchases/s from 48 client processes ran on separate machines of 1 core, once each. Such a machine saturates at 0.7 cores.

| Storage nodes | Purchases/s | p50, p99 in ms | Epoch, check, quorum, commit | Median storage machine, cores |
|---|--:|--:|---|--:|
| 48, direct | 301,000 | 114, 224 | 32, 44, 6, 23 | 0.58 |
| 96, routed | 300,000 | 151, 352 | 19, 103, 15, 18 | 0.66 where it routed |
| 192 on 99 machines | 147,000 | calls fail | | 0.73 |

Halving a node's rows saved nothing, because fixed costs had saturated the machines. With 96 nodes, lanes repeated 12,900 requests a second directly, about a tenth.

| Cost | Cause | Change |
|---|---|---|
| 3,200 packets/s | Each replica routed for its group, and so exchanged frames with all of it | Routers on idle machines |
| 13% of the profile, and 9 MB/s of direct reads | The scrub yielded only to a log that grows by 8 MiB/s | From 512 KiB/s with up to 2 cores |
| 16% of the profile | Segments were rewritten, which fits the purge of a quiet node: up to 4 MiB/s counted as quiet | Up to 256 KiB/s with up to 2 cores |

### Routers on idle machines

They had been rejected by a calculation of bytes, but frames are the cost. Each route group now gets three, in different zones, if at least two idle machines per group exist.
In [the model](check-stage.md#through-routers), with 48 lanes and storage nodes that also lose 12% of their time to background work:

| Storage nodes | Routers | p50, p99 in ms | Frames of the median storage node, and router |
|---|---|--:|--:|
| 48 | None | 77, 117 | 1,650 |
| 96 | Replicas | 70, 104 | 2,200 |
| | Idle machines | 67, 100 | 720, 2,250 |
| 192 | Replicas; two seeds | 85, 141 and 85, 135 | 2,450 |
| | **Idle machines**; two seeds | 77, 116 and 79, 118 | 590, 2,420 |
| | The same, without stolen time | 66, 86 | 620, 2,530 |

The gain is mostly slack for the storage nodes. Without their background work, and with routers ranked by the latest epoch alone, idle routers lost: 78, 140 against 73, 112. A router reports no stall level, so a lane ranks it by the mean and deviation of one sample per epoch.

- **Three routers that fail together** held appends for 201 ms, because each bypass raised the replicas' timeouts. A silent idle router is now bypassed by its own timeout, and replicas route while all three are silent.
- **A fixed timeout for that silence** repeated the first wrong guess above. Once epochs took longer, 1,764 requests bypassed their routers in 0.3 s, against under 192.
- **More threads than cores** were expected to let sockets pass background work. With three pinned storage nodes, check and quorum took 5.7, 6.6 and 4.8 ms instead of 5.2, 6.6 and 4.4, for 7 to 19% more processor time.

### The default is 48 storage nodes

The same load with the first version of idle routers and the smaller scrub, once each. No call failed, and every run made 301,000 purchases/s.

| Storage nodes + idle routers | p50, p99 in ms | Epoch, check, quorum, commit | Server µs | Median storage machine, gateway and router, cores |
|---|--:|---|--:|---|
| **48, direct** | 85, 178 | 31, 33, 1, 10 | 84 | 0.51, 0.52 |
| 96 + 48 | 100, 459 | 18, 55, 6, 23 | 131 | 0.36, 0.42, 0.35 |
| 192 + 66 | 179, 2,179 | 18, 88, 3, 36 | 204 | 0.34, 0.63, 0.40 |

The model was right about the storage nodes' slack, and wrong that 96 would beat 48. With 192, the gateways saturated at 5,000 packets/s: together they sent 13,000 bypasses, 10,000 hedges
and 5,800 reads a second, each in a frame that no pace counts. With default roles at most 48 nodes therefore store. Divided roles allow 192, for their disks, and a cluster that has more than 48 keeps them.

### Idle links

Only the links from preferred gateways to storage nodes were kept open, so the first load needed a handshake from each router to its group, and from gateways to followers. Keepalives now cover those.
They had also gone to every storage node at each change of the map, 37,000 messages in a cluster that had just lost a node. Now only new processes get one then.

### Pages of the whole log

A page needs a frame for each replica set, and those counted towards the interval: 86 frames, or 112 ms on one core, with 192 storage nodes. The excess now delays only the next reads.
Beside a follower on two cores, a simulated append waits 7.8 ms for its epoch instead of 19.8.

## Size

Lines without tests, as printed by

    count() { commit=$1; shift; git grep -c '' "$commit" -- "${@/#/internal/cluster/}" ':!*_test.go' | awk -F: '{n += $3} END {print n}'; }
    count 51206d2 requestrelay membership/relay.go protocol/{relay,forward}.go sequencer/{relays,routes}.go gateway/{forward,forwarder,leader,route}.go placement/topology.go
    count 2c193e39 forwarding membership/relay.go protocol/envelope.go sequencer/gateway_slots.go lane/{routes,leader}.go placement/{topology,epoch_routers}.go
    count 51206d2 balance protocol/balance.go
    count 2c193e39 balance protocol/balance.go

| | 51206d2 | 2c193e39 |
|---|--:|--:|
| Routes and relays between nodes, with their placement and the lane's link to the leader | 1,241 | 1,046 |
| The balancer | 1,261 | 1,101 |

## Open

- On one core, a direct epoch of 48 frames lasts 62 ms, which alone nearly uses the p99's limit. Its frames already keep gateways and storage machines at 0.5 of their 0.7 cores.
- Bypasses and hedges are direct, so late epochs cost a gateway more frames, which makes them later. Nothing bounds that yet.
- From about 100 machines on, the default no longer adds storage nodes. Whether 135 of two cores carry 2,000,000/s is not measured.
- Clients may use more gateways than the map prefers. The frames of routers then grow in proportion.
