// Package placement decides which nodes hold replicas, vote and relay, and
// maintains and distributes the cluster map that records those decisions.
//
// # Roles
//
// With default roles, machines specialize from 12 machines on, because messages between all pairs of machines cost more than
// sharing the work saves. Growth never lowers the number of machines that store, but from 21 machines on others replace those
// of the voters. New voters come from the machines with the most cores, as far as the spread over zones allows.
//
//   - Storage machines come from the zones in turn, and those of a zone get equal numbers of partitions, whatever their disks.
//     Use equal zones and disks: a zone's only machine stores everything.
//   - A replica moves only to a node that keeps a quarter of its data plus 192 MiB free after copying all appends of the
//     partition. With dozens of tags per append, a repair doubles a node's data. Without that capacity a partition goes on with two
//     replicas, and tagstore status names the withheld repair. To repair a whole zone of three, the others need capacity for half
//     as much data again, plus that margin.
//   - Once a disk has been full for 30 s, its replicas move to nodes with that capacity, half of them at a time, unless that
//     narrows their spread. They return when it has the capacity again.
//   - With default roles at most 48 nodes store, and with divided ones 3 per partition. Beyond 48, a busy gateway writes
//     through routers. Each of up to 24 groups of storage nodes gets three on idle machines, or else uses its own replicas.
//   - Further nodes are spares, which send heartbeats, follow the map and may route. They do not slow a failover, and their
//     own loss is noticed later: after 15 s at 3,000 nodes.
//   - Clients are directed to at most 192 gateways, but may use any. Beyond 64 active gateways, the further ones reach the
//     sequencer through a router. Each router adds a round trip and 3 to 8 ms of batching.
//
// # Moves
//
// The new replica copies as a learner, one log entry swaps it in, and the old one keeps its data until its successor has
// applied that entry. It also waits for a majority, unless the other replicas are dead, or drained and either down or
// without disk space. If the successor is down and drained, a majority suffices. A learner with a full disk is replaced.
package placement
