# Responses that a client did not read were outside the memory budget

**Found by** the developers: `Backup/ReadAppends` by reading the code, and its two siblings during the fix.

**How it showed.** A client sent 300 requests for about 2 MB each, 20 ms apart, and read no response. One node of 256 MiB peaked as follows, in one run each.

| Request | Before, MiB | After |
|---|--:|--:|
| `Backup/ReadAppends` | 852 | 130 |
| One read on each of 300 `Pipeline` streams | 835 | 126 |
| `POST /v1/append` whose conflict has missed events | 865 | 199 |

**Cause.** Each released the credit of its page before the response was written. gRPC's `SendMsg` only queues a message, and a unary handler ends even before that.

**Fix.** All three hold the credit of a page until it is written, so the node disconnects a stalled client once another needs that credit. `ReadAppends` has the
handler of a stream, and observes each 16 KiB, so that a backup over a slow link does not count as stalled. A `Pipeline` response above 64 KiB is followed by an empty one, which blocks until the first is nearly written.

**Tests.** `TestUnreadBackupResponsesHoldCredit`, `TestUnreadPipelineResultsHoldCredit` and `TestUnreadMissedEventsHoldCredit`.

**Cost.** `ReadAppends` responses are never compressed, which the `backup` command did not ask for anyway. Backups share the window of full pages with reads. A backup therefore waits behind other clients' unread pages:
an independent tester (a model) that reviewed the fix measured 54 s instead of 1.6 s for a backup beside clients that kept stalling. Speed was not measured otherwise.
