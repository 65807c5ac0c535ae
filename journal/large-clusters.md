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
and 15 s at 3,000. Failover is slower by as much. During an election only about 64 members per second
contact the seeds. These values were chosen by reasoning. 500 nodes started and served with a single
election while the load average reached 154.

## Idle cost

Each node had six loops that ticked every 10 ms. A machine now states how long it needs no tick
(`machine.Idler`). The figures also include the paced polls, and the end of keepalives on idle
connections; the three changes were not measured separately.

| 100 idle nodes | Before | After |
|---|--:|--:|
| Default settings | 4.2 cores | 1.5 cores |
| `GOMAXPROCS=1` | 2.8 cores | 0.8 cores |
