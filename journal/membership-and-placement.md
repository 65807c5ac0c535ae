# Membership and placement

## Delayed registrations

A `Register` of an earlier process start can arrive after the live one's, and would void the live
process's acknowledgments. Registering again would make every machine handle a change of incarnation.
A start counter on disk repeats after a rollback. Instead, a registration names the newest map its
sender has seen, and is void if the node's incarnation is newer. A process never sees a later start,
so its incarnation is fixed for life. The price is one more round trip at startup.

## Bootstrap

Agents keep no state, so after a restart of all nodes none knows the cluster. Each one therefore asks
its own sequencer before it answers discovery. `Bootstrap` goes to the first voter alone, so of two
concurrent initializations of the same nodes one is refused before it has claimed any voter.

Calls that discover different nodes can have different first voters, and one voter then stayed in a cluster
that could never form. Reserving nodes during discovery would need durable promises, which a crashed `init` would never release.
Instead, a voter that finds one of its fellow voters in another cluster empties its log, provided that no node has registered
and it knows no leader. Of two unformed clusters the lower ID yields. 18 of 3,000 simulated seeds took that path.

Calls with too small a node count could choose no voter in common, and both succeed. Two calls that reach a common node now meet, since it names
the earlier caller to the later one, which is refused if they share no voter. Refusing it always let a call with a dead first voter block all others for a minute.
Calls that reach no common node cannot meet. The first rule for them counted any nodes against half of the seeds, because a seed may be a name
for several. Two groups of three nodes with the same three seeds both passed it, as did any two groups behind one name.
Now the seeds themselves must answer: a majority of the list of every node found, so lists may differ. The initializer dials the
addresses of a name to learn their nodes. Requiring all seeds was rejected, since one dead seed would then block `init`.

Two majorities share a node, but that node may be cut off before it hears of the first cluster. So it remembers who queried it, and a later call
needs that initializer's answer. The memory is not durable, which makes a restart the way out when the initializer is lost.

## Discovery

Every node asked all its seeds each second, and `init` queried all nodes at once. Redirecting clients to other nodes was rejected: it saves
nothing on the first contact, and builds a tree that must survive failures. Now a node asks one seed at a time and backs off to 8 s, a seed
tells it when to return, `init` queries 320 nodes a second, and relays invite the nodes that are still waiting.

`go test ./internal/cluster/membership -run SeedsAreNot -v` starts 3,000 agents against 3 seeds that drop all beyond 400 messages a second.
Each seed was offered 8,102 messages in the first 15 s and then 212 a second, where the old rule gives 3,000. `init` took 9.6 s and registration
1.2 s. The price: a node whose first choice of seed is dead joins about a second later.

## The leader's load

Direct heartbeats from 3,000 nodes would be 15,000 messages/s at the leader, and each change would
make it send 3,000 whole maps. Gossip was rejected because a new leader must be known within a few round
trips. Instead 64 relays, derived from the map, batch heartbeats and registrations and forward deltas.

`go test ./internal/cluster/membership -run LeaderLoad -v` runs real agents and the real controller, without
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

[A planned layout](replica-placement.md) has since replaced this rule. One greedy rule served the first map, repairs and rebalancing: least overlap of machines and zones,
then least load, then lowest ID. On 12 initial nodes it yields 4 distinct replica sets. Later moves
do not preserve that grouping. Rendezvous hashing was rejected because 64 partitions are too few to
balance by chance. Growing from 3 to 12 nodes takes 144 moves, the minimum.

The first version released an outgoing replica only when a majority had reached the swap position.
The property test found a deadlock: with two dead replicas there is no majority, and their repair
waits for the release. Dead replicas are no longer awaited. A review then found that this went too far:
if the successor is one of the two, the release can leave a record on a single node. Such a partition,
which has no quorum anyway, keeps its outgoing replica until a dead one returns or the successor is drained.

## Dividing the roles

Replica counts already differed by at most 1 on 12, 16, 32 and 48 machines. Only unequal zones broke that: 10 to 13 on 16 machines in 3 zones.
The larger problem was that every machine talked to every other. At 250,000 purchases/s on 16 machines an append took 35 ms,
against 15 ms with 3 sequencer, 7 storage and 6 gateway machines (one run each).

From 12 machines on, half of them now take replicas, rounded down to a multiple of 3, and clients are directed to the rest.
The limit only stops new hosts: emptying hosts would halve the disk space of a cluster that grows from 11 machines to 12.

A hot partition gets no special placement. By calculation, at 300,000 purchases/s its hosts receive 270,000 records/s
against 258,000 for the others with 6 hosts, and 135,000 against 97,000 with 24. Three nodes already take 300,000 each.
