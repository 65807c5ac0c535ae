# Ownership: who runs a contended command, and how it gets there

## Problem

A chain needs all commands of an item in one process. At 6f562e1 the clients arranged that among themselves: a session with every gateway,
a majority vote for the gateway that relays, rendezvous hashing for owners, claims to shed load, and a byte threshold for further relays.
That needed every gateway's address, so the hot rate fell from 11,900 to 5,200/s behind a load balancer. Forwarding began only after
conflicts, a lost gateway took 0.8 s to notice, `Close` looked like a crash, and none of it could run in the simulator.

Figures are single runs with 3 nodes and 16 processes on one 32-core machine that other jobs loaded (load average 20 to 150). Equal runs differed
up to fivefold in p99, so only rates, counts and large factors compare. The executor was being tuned between the runs, except in the alternating runs of the handover. "Simulated" is the network of `broker/network_test.go`: real routers and
brokers, 1 ms per hop, and a fake executor with 20 ms per commit. No run reported a wrong answer.

## Design

`internal/decide/router` is a member's state machine and `internal/cluster/dispatch/broker` a gateway's. docs/decisions.md has their rules.

| Question | Choice | Rejected, by argument only |
|---|---|---|
| Where the table lives | On one gateway, by rendezvous hashing of the group over the cluster map, with a second as standby | The sequencer leader: its loop is the cluster's bottleneck, and 100 processes would send it 1,000 reports/s. A replicated table: members carry it anyway |
| What is assigned | 1,024 hash slots. An owner's heaviest slot never moves | Pinned items beside the slots: a hot slot has only a thousandth of the other load |
| What the coordinator knows | 32 sampled route keys per member and 100 ms. They give load, sharing and links | The executor's conflicts: they come after the damage, and stop once routing works |
| Which relay | One per sender, so that a hot item's bytes spread too | One per owner: 150,000/s on one item would pass one gateway |
| Load balancer | The node that gets a stream proxies it to the named gateway | Reconnecting until the right node answers: fails with sticky balancers. Relaying between all gateways: too many frames |
| Failure of a relay | Members move to the next one in the table by themselves | Waiting for the coordinator, which may be the same node |

## Results

50,000 commands/s on one show unless stated.

| Scenario | Commits/s | Worst second | p99 |
|---|--:|--:|--:|
| `hot-tag` | 49,500 to 49,849 | | 31 to 281 ms |
| `load-balancer` | 49,219 to 49,758 | | 78 to 655 ms |
| `rolling-restart` | 49,836 | 46,569 | 146 ms |
| `rolling-upgrade` | 49,644 | 46,039 | 192 ms |
| `owner-replaced`, 10 million events, from the restart on | 49,710 | 45,227 | at most 212 ms in any second |

Before the handover below, the worst seconds of the two rolling scenarios were 41,426 and 36,475, and at a load average of 70 both were overloaded.
In `owner-replaced` the first owner read the history for 27 s. Its successor started from a snapshot, and needed a read per decision for 17 s.

| Fault | Effect |
|---|---|
| Owner killed | The show paused for 334 ms |
| Owner stopped for 2 s | It paused for 585 ms. When the old owner resumed, its backlog cut the new chain once |
| Relay stopped, at 20,000/s | The slowest command took 598 and 774 ms in two runs. None failed |
| Owner or relay 100 ms slower (simulated) | It loses its role within 4 s; the rule takes 2 s |

| Scenario | With routing | `--disable-forwarding` |
|---|---|---|
| `write-only`, 20,000/s | all, p99 56 ms; routing turns itself off | all, p99 59 ms |
| `write-mostly`, 20,000/s | all, p99 82 ms | all, p99 93 ms |
| `several-hot-items`, 20,000/s | all, p99 36 to 41 ms after the first second | 83/s |
| `hot-promo`, 30,000/s | all, p99 399 ms with the code | 625/s of the 9,000/s with the code |
| `wide-decisions`, 10,000/s | all; small ones p99 42 to 53 ms, 1.007 executions | all; p99 41 ms, 1.020 executions |

In `wide-decisions` the median is 7 to 14 ms higher with routing: an item that is used once a second gains less from its owner than four hops cost.

## What each mechanism gains alone

| Mechanism | Gain |
|---|---|
| A new owner waits for the previous one | `onsale` at 40,000/s, three runs each: the rebalancing after the start caused 4 to 9 conflicts without it, and none with it. At 80,000/s on a saturated machine, with a limit of 0.4 s, it did not help; the limit is now 1 s |
| Members send just before the relay's epoch ends | Simulated: mean 31.6 to 30.4 ms, maximum 36.5 to 33 ms, with as many frames. The margin for jitter takes most of the saved pause |
| Linked slots move at the first evidence, not after 300 ms | `several-hot-items`: p99 of the first second 1,180 to 438 ms, and 1.045 to 1.006 executions |
| Heartbeats from the stream's goroutine, a timeout that grows while frames are late, and a wider tolerance for imbalance (together) | `onsale` at 200,000/s on a saturated machine: 48 table versions after the start, then 7. The overload itself stayed |

## What failed

| Symptom | Cause | Change |
|---|---|---|
| `onsale`: 1.336 executions per purchase, and the hot show at 6,271 of 16,700/s | About 1% of customers shared a frequency counter with a hot show. Their purchases went to another owner, and cut their own show's chain | A counter is a majority vote that never overestimates: 1.001 |
| Routing stayed off for one hot item | A member's 32 samples arrive together, so only the first looked shared | A change of member counts for the next 32 samples |
| The first member owned every slot for 400 ms | New owners waited for a measured round trip and a lasting imbalance | They get their share with their first report from a relay |
| In an overload, owners changed several times a second | Heartbeats came from the loop. The first engine had made the same mistake ([decide.md](decide.md)) | See the last row above |
| An owner that was lost with the coordinator had no successor until the cluster map changed (3 s), and no snapshot | Found by argument: a hosted executor is lost with its gateway | The standby gets every report, and acts once most members follow it |
| A coordinator that resumed after 450 ms moved the hot item (simulated) | It had dismissed all owners in versions that nobody received, and those outranked the members' table | It adopts a table that is not older than the last confirmed one |
| In 2 of 4 starts, a few commands took 800 ms | Members skip different versions, so a new owner waited for one that had never known itself as the previous owner | Every table is released to all owners: 0 of 4 |
| An item that every command only reads sent all commands to one owner | It is the hottest | Replies say which items were written, and such a fold ranks last |

## Size

The new code has about 3,200 lines without tests and generated code. It replaces 966 in the client and 588 in the gateway, of which about 200
were turns and reservations. The growth is the standby, the proxy, snapshots, the handover, and the detection of slow members and relays.

## Open

[owners-under-load.md](owners-under-load.md) has the later changes.

- All linked slots go to one owner, also if they form independent sets.
- Behind a load balancer an owner's commands and appends pass the same node, and the coordinator does not know which.
- A command that the owner declines, such as for an error of the decider, makes its origin read the item's history.
- Snapshots end with the group's last process.
