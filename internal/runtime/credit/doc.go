// Package credit is the admission control of a node.
//
// A Window bounds unfinished work, and shrinks while that work queues. A Pool
// shares a window fairly between tokens and their connections, within a static
// bound. A pool whose window has a fixed size is a plain memory bound.
//
// # The windows of a node
//
// Every 50 ms a window shrinks by a quarter if even its fastest operation has queued for over 100 ms, and otherwise grows by an
// eighth.
//
//   - A node has one window for appends, and one for reads, counts and key lookups. They count the estimated bytes of
//     payload, names and lookups, and shrink down to a fifth. The queue delay is relative to the latency without a backlog.
//     When such a window is full, a stream pauses, and any other call waits for 200 ms and is then overloaded.
//   - A lane has a window of 256 to 131,072 appends per replica set, in which an append counts once more per 48 KiB. The
//     delay is relative to the lane's fastest replica set, plus 300 ms for appends of up to 2 KiB. When it is full, appends are
//     overloaded, except chain members and those of connections with at most 64 KiB in flight.
//   - A lane has a window of 64 to 32,768 such appends per contended item. The delay is relative to the lane's fastest
//     commit.
//
// A full window of a node still admits each connection's fair share: its size, divided by the active tokens and then by the
// token's active connections. Waiting connections are served in rotation. The static memory bounds share a fixed window in the
// same way, but an upload waits for up to 3 s.
//
// A read is refused by the node's window only until it has a page. Once a replica takes 1 s for a long page without tags, the
// lane queues such pages.
//
// The backlog thus stays in the clients. The gateway tells each stream how many appends its credit covers, and the Go client
// holds or refuses the rest. A call whose deadline has passed gives its credit back at its next step.
package credit
