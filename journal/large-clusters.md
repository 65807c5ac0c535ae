# Large clusters

All runs used one process per node on one shared 32-core machine, once each.

## The feed

Every replica host polled the leader, which answered as soon as its head advanced. Its messages
therefore grew with the hosts times the commits.

| Option | Assessment |
|---|---|
| Answer only when a requested partition has a commit | Reads wait for idle partitions to reach the head, and the voter cannot know of them. |
| Relay the feed through a tree | One more hop for every read, and relays need the feed's state. Not built. |
| Replicas pace their own polls, and send them to followers | **Chosen** above 12 hosts (`replica/feed_source.go`). A replica knows when a lookup waits. The threshold and the rates derive from 75 µs per round trip and are not tuned. |

192 nodes with `GOMAXPROCS=1`, and `bench unique --rate 500 --duration 5s`:

| | Leader's messages | Leader's CPU | Append p50 / p99 |
|---|--:|--:|--:|
| All poll the leader | 38,946 | 2.32 s | 58 / 184 ms |
| Paced polls of followers | 12,842 | 1.35 s | 12 / 52 ms |

The price is read latency: on a busy replica a read at the head waits up to 0.04 ms per host, which is
8 ms for 192 hosts and 120 ms for 3,000. Fewer partitions mean fewer hosts.

A paced replica can poll after the two others have reported a commit as durable. The feed therefore keeps
a commit for at least 600 ms unless all replicas have it. Progress reports travel in heartbeats, so the
relays batch them and a replica needs no connection to the leader.

## Commit batches and head requests

Clients may use any gateway, so limiting the preferred ones did not bound the leader's peers.

| Option | Assessment |
|---|---|
| Always relay in a large cluster | A hop for the usual case, in which few gateways are active. |
| Relays hold leases, or answer from a shared head request | Fewer bytes, but a relay could then cause a wrong answer. |
| The leader keeps 80 direct slots, and relays only combine messages | **Chosen.** Each head request still reaches the leader, and joins a later ReadIndex round. |

Simulated with the real state machines, 3,000 nodes and 600 gateways that append and count in rounds:

    go test ./internal/testing/simulation -run 'RelaysBound/0' -gateway-count 2994 -active-gateway-count 600 -v

In 1.8 simulated seconds the leader had 112 peers and 19,108 messages in both directions, the busiest relay 3,654 and the busiest
gateway 168. With 100 real processes that all served HTTP clients, 20 gateways were redirected, and 3,000 appends and counts were correct.
The 32 relays and their 4 ms interval follow from 75 µs per round trip, and are not tuned.

## Timeouts

A false election or a false failure is announced to every node, which adds to the load that caused it.
Above 64 nodes the election and down timeouts therefore grow by their base value per 750 nodes, to 1.5 s
and 15 s at 3,000. Failover was slower by as much, until the changes below. During an election only about 64 members per second
contact the seeds. These values were chosen by reasoning. 500 nodes started and served with a single
election while the load average reached 154.

## 3,000 nodes

    go test ./internal/testing/simulation -run IdleNodesCostLittle -node-count 3000 -v

Simulated with 64 partitions and 192 busy gateways, one run each. Node names have 5 bytes, so real maps and tables are two to three times as large. Counts cover both directions.

| | Before | After | Change |
|---|--:|--:|---|
| From `init` to all nodes ready | 11.1 s | 2.1 s | Each answer admits another query, instead of 320 a second |
| Formation: bytes of the median node; of the busiest | 787 kB; 40 MB | 213 kB; 17 MB | A node without a map asked four relays, and each sent it. A large update is also not repeated while it may be in flight |
| Loss of the leader, until every gateway has committed | 1.75 s | 0.52 s | Only nodes that have not yet registered extend the election timeout |
| Detection of a lost voter, relay, replica or preferred gateway | 15 s | 3 s | Only the down timeout of spares still grows |
| Idle leader, per second | 2,424 messages, 1.7 MB | 2,528 messages, 0.5 MB | Each of 192 gateways got all 192 loads. With 300 nodes the leader has 2,545 messages and 0.4 MB |
| Idle median node, per second | 5 messages | 5 messages | |

The shorter down timeout needed another fix. A node has four relays, and a lost zone includes all four for 1 node in 81. Such a node stayed silent until it was marked down. It now also tries random relays.

| Suspected cost | Finding |
|---|---|
| Every node clones and rescans the map at each change | Still so: 0.5 ms, and 1 ms to choose the gateways (`BenchmarkMapChange`), at most three times a second. Partial maps for spares would save about 0.5% of a core in a burst, and a spare could not serve at once. Not built |
| Every replica host gets every lease | Only lanes that worked in the last 30 s have one, and a host asks ten times a second. Spares add nothing. Unchanged |
| A command without a local worker probes every gateway | It asks eight directories, chosen by the decider's name, and the gateways that have announced a worker there. Three would all be in a lost zone for 1 decider in 27 |
| Routers of requests beyond the followers | They were the nodes with the lowest hashes, as are the preferred gateways. They now come from idle machines. Heartbeat relays still coincide with those gateways, and have about 240 messages a second. On 1,000 machines, 35 of the 64 share one with a gateway or a storage node |

Processes on 20 cores at a load average of 160 to 180, three per named machine, without TLS, `GOMAXPROCS=1` except on five machines, and 5,000 purchases/s. No call failed and no answer was wrong.

| | 300 nodes, 64 partitions | 600 nodes, 16 partitions |
|---|--:|--:|
| From the first start to all ready | 3.8 s | 7.4 s |
| Sent per second by the leader: idle; under load | 1,637 messages, 0.7 MB; 4,860, 1.5 MB | 1,962, 1.1 MB; 2,600, 1.3 MB |
| Idle median node: messages sent per second; cores | 9; 0.003 | 3; 0.004 |
| Longest pause of commits after the leader was frozen | 348, 474 and 599 ms | 354 ms |

All four runs of 300 nodes, whose epochs are routed, had 1 to 6 s at a time with a p99 near 1 s, with and without a fault. In the two that recorded it, the machine then had 230 to 590 runnable threads
and the cluster got its usual 8 cores. That suggests other work on the machine, but only separate machines can exclude a cause in the cluster.

## Idle cost

Each node had six loops that ticked every 10 ms. A machine now states how long it needs no tick
(`machine.Idler`). The figures also include the paced polls, and the end of keepalives on idle
connections; the three changes were not measured separately.

| 100 idle nodes | Before | After |
|---|--:|--:|
| Default settings | 4.2 cores | 1.5 cores |
| `GOMAXPROCS=1` | 2.8 cores | 0.8 cores |
