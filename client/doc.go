// Package client is the Go client of tagstore. docs/clients.md introduces it.
//
// A [Client] sends all calls on one pipelined stream to one gateway, batching those that arrive together. It replaces
// a failed gateway and resends the affected calls, which idempotency keys make safe. It never resends a member of a
// chain. Failures are *dcb.Error values; classify them with dcb.GetCode. An error after the end of a context also
// wraps the context's error.
//
// # Gateway selection
//
// The client learns the gateways from the first endpoint that answers, and the cluster assigns it to one. It falls back
// to the endpoints when discovered addresses are unreachable, tries every IP address of an endpoint's name, and
// resolves the name again after failures. While it has no gateway, and an endpoint belongs to another cluster or
// refuses the token, calls and subscriptions fail with dcb.CodeClusterChanged or dcb.CodeUnauthenticated.
//
// The client moves when the cluster advises it, when its stream breaks or is silent for about 500 ms, and when its
// gateway is unready or fails its calls for 300 ms. It avoids a failed gateway for 10 s. With Config.DisableDiscovery,
// it moves only after a failure, and returns to the first endpoint that works.
//
// Calls in flight finish on the old gateway if that still answers, so a move neither fails nor repeats them. A chain
// member whose dependency went to the old gateway gets dcb.CodeDependencyFailed, which package decide handles.
// Subscriptions move with the client, and replace a stream that has had no heartbeat for 10 s.
//
// # Overload
//
// Appends beyond the gateway's credit wait in the client, and so do the resends of overloaded calls. A waiting call
// fails with dcb.CodeOverloaded:
//
//   - if it could no longer be answered before its context's deadline;
//   - after 300 ms in a sustained overload, which a burst, an outage or a fixed number of callers does not cause;
//   - at once, while the client has 256 MiB of unfinished requests.
//
// A command with totals can fail in these ways only until its first append or check is answered. Its later calls are
// sent ahead of a backlog, and so are resends, except those for a partition that is down. Those share 2,560 resends per second.
//
// # Long reads
//
// A long forward read without a limit requests position ranges from up to 16 gateways, unless discovery or retries are
// disabled. So does a subscription of more than about 32 MiB/s. Up to 64 ranges of about 1.5 MiB are then in flight or
// buffered. A range whose gateway fails or is silent is also requested from another.
//
// # Compression
//
// Streams to a gateway on another host are compressed with S2, which adds one round trip to connecting. TLS connections
// are not compressed, because message sizes would reveal content.
package client
