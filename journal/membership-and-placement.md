# Membership and placement

## Delayed registrations

A `Register` of an earlier process start can arrive after the live one's, and would void the live
process's acknowledgments. Registering again would make every machine handle a change of incarnation.
A start counter on disk repeats after a rollback. Instead, a registration names the newest map its
sender has seen, and is void if the node's incarnation is newer. A process never sees a later start,
so its incarnation is fixed for life. The price is one more round trip at startup.

## Founding

Agents keep no state, so after a restart of all nodes none knows the cluster. Each one therefore asks
its own sequencer before it answers discovery. `Found` goes to the first voter alone, so of two
concurrent initializations of the same nodes one is refused before it has claimed any voter.

## The leader's load

Direct heartbeats from 3,000 nodes would be 15,000 messages/s at the leader, and each change would
make it send 3,000 whole maps. Gossip was rejected because a new leader must be known within a few round
trips. Instead 64 relays, derived from the map, batch heartbeats and registrations and forward deltas.

`go test ./internal/membership -run LeaderLoad -v` runs real agents and the real controller, without
Raft, on a simulated network with a 10 ms delay. Counts cover both directions; 1,024 partitions.

| | 300 nodes | 3,000 nodes |
|---|--:|--:|
| Leader's peers | 68 | 69 |
| Leader's messages/s, idle | 340 | 345 |
| Leader's bytes/s, idle | 13,220 | 107,760 |
| Busiest agent's messages/s, idle | 50 | 330 |
| Leader's messages until all nodes have registered | 670 | 542 |
| Leader's bytes until all nodes have registered | 9.9 MB | 19.6 MB |
| Time until every node knows a new leader | 30 ms | 30 ms |

Bytes still grow with the node count, because a relay lists its nodes by name. Stopping four relays
marked no running node as down.

## Replica placement

One greedy rule serves the first map, repairs and rebalancing: least overlap of machines and zones,
then least load, then lowest ID. On 12 founding nodes it yields 4 distinct replica sets. Later moves
do not preserve that grouping. Rendezvous hashing was rejected because 64 partitions are too few to
balance by chance. Growing from 3 to 12 nodes takes 144 moves, the minimum.

The first version released an outgoing replica only when a majority had reached the swap position.
The property test found a deadlock: with two dead replicas there is no majority, and their repair
waits for the release. Dead replicas are no longer awaited. A review then found that this went too far:
if the successor is one of the two, the release can leave a record on a single node. Such a partition,
which has no quorum anyway, keeps its outgoing replica until a dead one returns or the successor is drained.
