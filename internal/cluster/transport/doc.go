// Package transport carries protocol messages between nodes over TCP.
//
// A link carries one class of messages to one peer, on a connection that is opened
// on demand. Its goroutine encodes everything pending into one checksummed frame,
// and never waits for more: the state machines decide when to send. Delivery is
// best effort: a full queue or a broken connection drops messages.
//
// # Connections
//
//   - Two nodes use up to three classes of connections, so that urgent messages never queue behind large ones: one for replica
//     transfers and snapshots, one for the results of long reads and for blocks and lookup results from 256 KiB, and a control
//     connection for the rest.
//   - Both directions share the control connection, so TCP's acknowledgments ride on replies. For the other classes each sender
//     dials its own.
//   - A preferred gateway keeps its connections to storage nodes open while it is idle.
//   - A node stays connected only to the latest process of each peer: one that has not registered yet, or else the one with the
//     highest incarnation. It remembers which processes a later one has superseded, and a voter stores them in sequencer/peers
//     before it reports to that one. A running voter rewrites that file if it becomes unreadable. So a hung process that was
//     replaced reaches no node that has known it. The voters' epochs exclude it at the other voters.
//   - The dialer checks that the peer has the expected ID. Only discovery requests to a configured seed may reach any node, on
//     connections of their own.
//   - The transport writes all pending messages as one frame, and never waits for more. A connection that is silent for 2 s
//     after a write is closed.
//   - Frames from 1 KiB are compressed with S2 between hosts, and those of transfers on one host too, except under TLS, where
//     their size would reveal content.
//   - If Linux defaults to BBR, the sockets of nodes and of the Go client use Reno. BBR's pacing and probing add tail latency.
package transport
