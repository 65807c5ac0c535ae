# Cursors, heartbeats and event streams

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

Not covered: a cluster that keeps its ID and loses commits (`recover-sequencer`, or disk snapshots of a majority).

## EventSource

It repeats the last `id` and nothing else, so the ID has to be in there. Doing that for all clients would break those that parse `id`
as an integer. A separate message with the qualified `id` after each batch keeps the integers, but leaves a plain cursor whenever a
stream breaks inside a batch, which is the normal case for a crash under load. So ids are qualified only for requests with the two
headers that the HTML standard makes an EventSource send.

Checked once with Node's EventSource and nginx 1.22 at its defaults: events arrived within 10 ms of those on a direct connection, also after 69 idle
seconds. With the node stopped, nginx's own 502 ended the EventSource, which no server can prevent. With the `error_page` rule of the API
page it resumed after the restart, and stopped at the 412 of a replaced cluster.

## Heartbeats

The head poller ignored errors, so an isolated node looked like an idle cluster. Now polls that fail for 5 s end the node's subscriptions.

The heartbeat is a repeated checkpoint, not a comment line: an EventSource hides comments from the application, gRPC has none, and the
released clients already drop a repeated position. It comes from the subscriber's own loop, so it also proves that this loop runs.
