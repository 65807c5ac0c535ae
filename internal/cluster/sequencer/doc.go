// Package sequencer checks, orders and commits appends through one Raft group.
//
// A Sequencer has three layers, each with a shorter life than the previous one:
//
//   - state is what the committed log determines: head, leases, feed and map.
//   - member is this node's Raft instance. It starts only after recovery has
//     compared the local log with the other voters'.
//   - leader decides requests against the state plus its own uncommitted
//     proposals. It is discarded whenever those might not commit.
//
// recovery precedes the member, in the phases of recoveryPhase. It shares only localNode with the other parts.
//
// # Decisions
//
//   - The leader tests each request in order: watermark, map version, key, dependencies, guards, key fence, locks. A request
//     that passes takes the next positions and enters the window. A batch has each distinct shape of events and guards once,
//     and keys and tags as columns.
//   - Verdicts, refusals included, are released when their log entry commits. A batch is decided once; a resend to any leader
//     returns the recorded verdicts.
//   - The verdict is retry if a check ended before the window's start, if matching would hold up the leader for more than about
//     10 ms, or if a storing partition's replica restarted or moved after the gateway counted its quorum. The gateway continues
//     the outdated checks. Only a void quorum makes the row a new attempt in a later epoch. Locks that drain for it follow it.
//
// # Runs
//
// The gateway marks consecutive plain appends as a run: one event with up to four tags, up to four guards, and no chain. For
// each guard it sends a margin, the weight of further events that the guard admits. The leader inserts a whole run into its
// window, and then checks it in order without decoding it. A guard passes if its margin covers all recent events, or those of
// one of its tags. The first request that is uncertain is removed again with all later ones, and is decided from its full
// encoding. The verdicts are those of the serial order.
//
// # Chain rows
//
// A member of a chain admits an exact number of events, depends on earlier members and may end the hold of a lock, so no
// margin covers it. The leader decodes up to 128 such requests ahead into compact rows, and meanwhile loads the memory that
// they need. It then checks and commits them in order, and logs them as runs. Only a row that is not certain to commit is
// expanded to its full request, and decided like any other.
//
// # Key fences
//
// A final refusal must stop the earlier calls with its key, wherever they are delayed.
//
//  1. A fence token is a pair of position and Raft log index. Clients learn tokens from committed entries only, and a call
//     carries the latest from its start.
//  2. The log entry of the refusal lists a hash of the key. The entry's own token follows every token that a client held.
//  3. A later request with that key and an earlier token is fenced, if it passes all other checks.
//  4. A fence names its call. The verdict has the age of the latest fence of any other call, and a caller that is younger
//     renews its token. The age is the lesser of the leader's and the greatest that a follower has measured. A call ID is a
//     counter within a scope, which is the log index of a gateway's lease and a number. A client without a scope uses a random
//     ID, and stops at a fence with an equal one.
//
// Every voter keeps three levels, also in its snapshots. They cover 11 s at 200,000 refusals a second, in 15 MB of a snapshot
// and 24 MB on the leader.
//
//   - The latest 131,072 fences. Holds: key hash, token and call. Stops an earlier token: of that key.
//   - Up to 18 summaries of 131,072 each, for a minute. Holds: 32 bits of each hash, and the latest token. Stops an earlier
//     token: of those keys, as an assumed fence.
//   - The floor. Holds: the token of the last dropped summary. Stops an earlier token: of every key, as an assumed fence.
//
// A forgotten fence can thus cause a resend, or unavailable for an older call, but never admits an append. The age of an
// earlier leader's fence is only a lower bound, so a call that is older than that also ends as unavailable.
//
// # The leader's peers
//
// The leader's load follows the request rate, not the number of nodes.
//
//   - Commit batches and head requests: the first 64 active gateways send them directly. The leader tells further ones to use
//     one of 4 to 32 routers, followers first. A gateway leaves a router that is silent for 150 ms, or 15 ms slower than
//     another.
//   - Raft: a commit is announced by the next entry, or separately once no entry is in flight.
//   - Heartbeats and the map: beyond 64 nodes, 64 relays batch heartbeats and forward map changes, at most three a second at
//     3,000 nodes. A node that cannot reach the leader for 1 s sends its heartbeats and requests through another voter.
//   - Load probes: at most 192 gateways and the voters, 5 times a second.
//   - Health checks: none without a request. A status asks every node through the heartbeat relays, and each relay shares one
//     log entry among its nodes.
//   - Feed: with many storage nodes, replicas poll the followers, and the leader does not sort its commits by partition. A
//     follower whose disk has stalled refuses the polls that it cannot advance.
//
// # Recovery
//
//   - Sequencer leader: followers campaign in roster order, 38 ms apart. A new leader starts with an empty window, so appends
//     in flight recheck once. A voter does not count a stall of its own process as the leader's silence, and Raft messages
//     overtake queued requests.
//   - Sequencer voter: a restarted voter compares its log with enough other voters to intersect every majority before it votes.
//     Those fence the voters that did not answer, so none completes a majority with a forgotten vote or acknowledgment. The
//     same applies to every newer or pending set of voters that they report. With 4 or 6 voters it needs one more report, to
//     cover the previous set, unless its own promotion has ended that set. A node outside the group stores the newest list of
//     voters, so a former voter never confirms an old one. The only voter first asks its seeds and known nodes whether the
//     cluster has grown, and always makes a seed the second voter. Voters whose quorum needs an empty log ask theirs whether
//     they were replaced.
//   - Hung voter that resumes after its replacement: each start claims the next epoch of its node. It votes once enough voters
//     have stored that in sequencer/peers for every later recovery to learn it, and is ready once as many have as it compared
//     its log with. Messages between voters carry all known epochs, so no majority counts a lower one. A process that learns of
//     a higher epoch of its node leaves Raft and recovers again.
//   - Forced recovery: its random ID spreads with the voters' messages, and each receiver stores it first. A leader that knows
//     of one skips the terms that may have been lost, and commits a new history before it answers anything. That entry changes
//     the ID that clients see, and expires all leases. The leader ignores a gateway until its node has restarted and registered
//     again.
package sequencer
