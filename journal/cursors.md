# Cursors, heartbeats and event streams

[The list of histories](histories.md) has since replaced the shared position, the clients' tables, and the header as the name of a position's history.

## A position does not name its history

After a backup had replaced a cluster, a TypeScript subscriber resumed at its old cursor and skipped the new history's events below it.
A Go subscriber refused the new cluster in its handshake, but reported that as "no gateway is reachable", and retried for ever.

| Option | Verdict |
|---|---|
| Refuse `after` beyond the head | Kept for every operation, but it stops working once the new history passes the cursor. |
| Start a restored cluster at a higher position | Breaks dense positions, and an empty replacement does not know its predecessor. |
| Opaque cursors | Breaks every program, since positions are numbers in conditions, limits and projections. |
| Send the event's timestamp with the cursor | Would let a cursor survive a complete restore. But a read position often names an event that the reader never saw, and each append would need a read. |
| The cluster ID beside the request | Chosen. It exists already, one header covers all operations, and the check is a string comparison per HTTP request or gRPC stream. |

The cost: a client also stops after a complete restore, where its cursors are still valid. Only the operator knows that it was complete.

The Go client reports a refusal only from a configured endpoint, and only while it has no ready gateway. A discovered loopback address
behind a port forward can lead to an unrelated cluster, which must not end a subscription. The same path ends a subscription whose
token the replacement refuses, which used to hang too.

## One value to store

The ID beside the request was a wrong guess for stored positions. A subscriber that stored only the position, as the manual's own table said,
skipped events after a restore: its new process pinned the new cluster's ID. And a group resized from 2 to 3 with its old positions
skipped 3% of the events. So subscriptions now have a cursor, and conditions keep their numbers.

| Question | Options | Choice |
|---|---|---|
| Bare positions | Refuse all; accept all; refuse the ambiguous ones | The last. Refusing all breaks every read followed by a subscription. A cluster knows where a restore or recovery forked, and a group's position is always ambiguous. An empty replacement knows no predecessor, so only a cursor detects it |
| Bare positions in reads and conditions | The same rule | At first not applied, which oversold. See the next section |
| Resize | Restart from the lowest cursor; group state in the server; a list of marks | The list. The lowest cursor repeats events, which a read model counts twice. Marks are true statements on their own, so joining strings merges them in any language, and a second resize during the first needs no further rule |
| The query in the cursor | Refuse another query | No. Adding an event type is the usual deploy, and its events are all new |

A projection's split could have copied the members' positions. Its condition would then cover their tags, and busy members could starve it.
It is only a fence instead, and new members read the final checkpoints before it, one read per previous member.

## Bare positions in conditions

A client that kept position 900 of a lost history appended after it on a cluster that was restored to 800 and had grown since.
A restarted Go or TypeScript program did so too, since its client sent the new cluster's ID by itself.

| Option | Verdict |
|---|---|
| Check the condition from the fork | Keeps uniqueness checks working, but not sound: the decision may rest on a lost refund |
| The gateway remembers the positions that it has returned | For a hot tag it returns every number to somebody |
| The same per connection | A proxy shares connections, and a pool splits one program over several |
| A client accepts what is below the highest position that it has seen | Any read makes every old position acceptable |
| A client remembers exact pairs of a position and an item's tags | Chosen. An old position passes only if the same client has received that very number for the same tags |
| The client refuses by itself | A restore can finish between two sends of a call. So it only marks the call, and the gateway refuses |

The head and positions of whole-log reads do not count for tags: a process that follows the log receives nearly every number.
A plain HTTP program has no memory of this kind, so it must send the header. A planned migration loses nothing, and `restore --complete` says so.

## A forced recovery is a new history

`recover-sequencer` assigned positions again under the same ID, and 32 of 20 seats were sold from cached folds.

| Option | Verdict |
|---|---|
| Change the real cluster ID | It is in every frame, identity file and replica path, and the voters must talk before they agree. Clients get the XOR of that ID and the recoveries' IDs instead |
| The forced voter starts the history when it leads or votes | Not enough: with two empty voters, the second recovers from the forced one's report, and elects the survivor alone. The ID travels with reports too |
| Name a recovery by its term | An empty voter without reports has term 1, below an earlier recovery's |
| Keep it in memory | A restart between the command and the election leaves an intact log and no trace. One empty file per recovery cannot be torn |
| Clear each cache of a running node | Lanes, the subscription tail, workers and routing all hold positions, and the next cache would be forgotten. The node restarts inside its process |

A restarted voter waits for 3 of 3, so with one voter lost, each recovery would make the other survivor wait, and need another recovery. The process
knows that its directory is no old copy, and skips that wait.

Not covered: disk snapshots of a majority, where no operator command tells the cluster of the loss.

### IDs that derive from log indexes

A new history also reuses log indexes, and a lease ID was one. In `forced_recovery_test.go` the replicas hold records in doubt from lost leases.
They acknowledged new attempts with the same IDs as resends: 21 and 20 of 24 confirmed appends were stored with another append's events.

| ID | Where it outlives the recovery | Treatment |
|---|---|---|
| Lease | Record logs | Offset per history. Dropping the records in doubt instead would lose those that committed before the fork; a history in each attempt ID changes the log format |
| Incarnation, map version | A process that has not learned of the history | All incarnations become 0. Before, such replicas answered lookups and formed quorums, while their fences from the lost log could make them skip a prepare |
| Raft member ID | The log of a learner that a lost entry added | None: it has applied lost entries, and stops as divergent |
| Fence token | Clients | None: it contains a position, and the cluster ID protects it like the position in a condition |

## EventSource

It repeats the last `id` and nothing else, so the ID has to be in there. A separate message with the qualified `id` after each batch would keep
integers, but leaves a plain cursor whenever a stream breaks inside a batch, which is the normal case for a crash under load. At first ids were
qualified only for requests with an EventSource's headers, so that other clients could parse them as integers. That left those clients
without a cursor, and now every `id` is one.

Checked once with Node's EventSource and nginx 1.22 at its defaults: events arrived within 10 ms of those on a direct connection, also after 69 idle
seconds. With the node stopped, nginx's own 502 ended the EventSource, which no server can prevent. With the `error_page` rule of the API
page it resumed after the restart, and stopped at the 412 of a replaced cluster.

## Heartbeats

The head poller ignored errors, so an isolated node looked like an idle cluster. Now polls that fail for 5 s end the node's subscriptions.

The heartbeat is a repeated checkpoint, not a comment line: an EventSource hides comments from the application, gRPC has none, and the
released clients already drop a repeated position. It comes from the subscriber's own loop, so it also proves that this loop runs.
