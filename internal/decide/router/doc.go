// Package router sends each command to the process that owns its route item. It is a
// state machine without goroutines, clocks or sockets, in front of a decide.Executor.
//
// The processes that run one decider are the members of a group. A member asks any node
// for the group's coordinator and its standby, two gateways, and reports a sample of its
// route items to both (report.go). The coordinator answers with a table of owners and relays.
// The member keeps a session with each relay (network.go), and through it a link
// to each other member (relays.go). Links carry commands (forward.go) and replies (inbound.go). A new
// owner waits for the previous one to finish (handover.go), and a command for a link (wait.go).
//
// A link either delivers in order or ends, and its commands are then routed again as
// possible duplicates. No answer depends on the table: any member may run any
// command, the store checks every append, and idempotency keys make a resend safe.
//
// # Owners
//
// The processes that run one decider with one token form a group. One gateway, its coordinator, assigns 1,024 hash slots to at
// most Options.OwnerCount (16) of them, from a sample of their routes. A second gateway is its standby; a change between them
// moves no slot. This applies with TrustsPeers. Without it, the processes form a group of their own, which only tells each of
// them whether others exist.
//
//   - When commands are forwarded: from the start. That stops while under 1 command in 64 has a route that another process
//     uses, and resumes at 1 in 32.
//   - When slots move: when owners join or leave, or one has 1.5 times its share and 1,000 commands/s or 5% of a core more. An
//     owner keeps its heaviest slot.
//   - Items that commands write together: they get one owner once 1 in 16 such commands waits for several locks, while they
//     need less than 0.6 to 0.8 cores, which includes folds of long histories.
//   - If an owner lacks processor time: after 1.2 s with a queue delay above 25 ms, it exchanges its slots with the fastest
//     process that has under 2/3 of its rate. Each exchange in the last 30 s quadruples that time. An owner stays if it is
//     catching up or still folding the history, or if its state cannot be shared.
//   - If an owner's process stalls: each 100 ms may have 25 ms of pauses, or 33 ms of stolen time, beyond those of the best
//     quarter. Once the excess adds up to 200 ms, the owner loses all its slots until it has been within that budget for 5
//     minutes, or is needed. A hot item goes to the fastest process, which has four times the budget for 30 s. At most half of
//     the processes are without slots for that, and fewer if the others would need over 2/3 of a core each for the decisions.
//     An owner whose state cannot be shared stays.
//   - How a slot moves: the previous owner returns the commands that have no append in flight, and then sends the final states
//     of its 4,096 longest routes in those slots, up to 1 MiB per successor. The new owner waits up to 1 s for that, and
//     rebuilds the filter in the background. Until then it spreads its reads over the gateways. After a crash it starts from
//     the last snapshot.
//   - How much an owner gets: about 32,000 unanswered commands or 32 MiB. Further ones wait at their origins, which refuse new
//     ones for that owner once the oldest has waited 1 s in an overload (decide.BacklogMonitor), except for an outage.
//   - Which gateways relay: one per four owners, if gateways without the group's appends exist; at least one per 65 MB/s; and a
//     standby. The sender of a message selects its relay, from four relays on together with the recipient. A stream sends at
//     once, or every 2 to 5 ms if that combines messages. Heartbeats are 100 ms apart, and 2 s in a group without commands.
//   - If an owner or relay is unresponsive: after 0.4 s its commands are resent, with a key lookup first. While frames are
//     late, as in an overload, that timeout grows to at most 3 s. An owner whose decider blocks counts as unresponsive after 2
//     s.
//   - If two owners are lost with a command: it fails with outcome_unknown, since it may be what crashed or blocked them.
//   - If an owner or relay is slow: after 1.2 s (a relay: 0.8 s) with round trips 50 ms above the others', it loses its role
//     for 30 s. Each millisecond of a relay's mean round trip, pauses included, that is over 1 ms above the best relay's also
//     counts as 4,000 appends/s on its gateway, up to 40,000.
//   - If no owner is reachable: commands wait, until their deadline or until the store has not answered for the client's
//     RetryTimeout. They run where they arrived only after the store has answered for 2 s without any owner.
//   - Close: the process gives up its slots and answers its commands, so no other process sees an error.
//   - Behind a load balancer: the node that a process reaches proxies its streams. Nodes must be able to dial each other's
//     advertised gRPC addresses.
package router
