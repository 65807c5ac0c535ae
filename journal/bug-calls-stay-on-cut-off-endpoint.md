# TypeScript and Python never leave an endpoint that is cut off from its cluster

**Found by** a tester (a model). The first listed nodes lose their links to the others, and answer `unavailable` after 3 s.
No append committed for the whole cut with one such node and a retry timeout of at most 3 s, or with four and the default options.
With three and callers that abort after 2 s, only Python recovered. The previous release had only that last case.

**Cause.** Since [an earlier fix](bug-lost-partition-moves-calls-to-silent-endpoint.md), a gateway's error moved all calls only if the same call then succeeded elsewhere.
Every call began at the same endpoint, so it had to last 3 s per cut-off one. The [probe after an abort](bug-short-timeouts-stay-on-silent-endpoint.md) was such a call too.

## The cases

Each earlier fix had broken another case, so this one began with all of them.

| The current endpoint | Required | What moves the calls |
|---|---|---|
| Is down or paused, or a proxy fails in its place | Leave | The failed send |
| Refuses the token, or belongs to another cluster | Leave | The failed send |
| Is cut off, stale or overloaded, and calls outlast that | Leave | The result of the resend |
| The same, and the retry timeout ends each call first | Leave | The probe, from the next endpoint |
| Is paused, cut off or not ready, and callers abort each call | Leave | The probe, from the current endpoint |
| Reaches the sequencer but not the replicas, and calls end after one failure | Leave | The probe, from the next endpoint |
| The same, and callers abort the resend | Leave | The probe, from the endpoint after that of the resend |
| Is healthy, and a partition is lost | Never move to a silent, refusing, cut-off or unready endpoint | The probe, only among those that serve |
| Is healthy, and a caller aborts | Stay | Nothing: it passes the probe |
| Is the only one, such as a load balancer | No further request | Nothing |

## The options

| Option | Result |
|---|---|
| Move after every gateway error, as the previous release did | Rejected: with a lost partition, the calls rest on silent endpoints |
| Count "the sequencer did not answer" as silence | Rejected: it depends on a message, and an aborted call never gets it |
| Let each failure of the earlier probe move the calls | Rejected: it takes 3 s per endpoint, and stays at one that answers `head` but fails appends |
| After a call that ends without a result, move to the next endpoint that passes a test | Chosen |

**Fix.** If a call ends with an abort or a transient error, and the calls have not moved since its start, the next call starts a probe.
It requests `head` and `/readyz` of the next endpoint, or after an abort of the current one. If a gateway has failed the aborted call, it begins after the endpoint of the last send.
If that fails, it asks all others at once.
The calls move to the first in cyclic order that passes both, so they reach every serving endpoint in turn. If none does, they leave only an endpoint that fails `head`, for one that answers it.
For a token that is denied `head`, `/readyz` alone decides.

A first version asked only for `head`, and began at the next endpoint also after an abort that followed a gateway's error. A second tester (a model) showed that a short outage
then moved 12 to 15 of 16 clients to a gateway without storage, where they stayed. Now none stays, in two runs.

That second version caused two regressions, which a third tester (a model) found.

| Symptom | Cause | Fix | Now |
|---|---|---|---|
| Behind proxies that answer `/readyz` with plain text or close the connection, 0 of 10 appends committed with a retry timeout of 0 | Such an answer made every endpoint unready | Only a timeout or a gateway's own transient error means unready | Commits from the third call on, with seven proxy configurations |
| With two ready gateways that commit nothing and aborts after 5 s, 0 of 9 committed | The probe began at the first, which passed | It begins after the endpoint of the aborted resend | Commits from the second call on |

Beginning at the next endpoint, as the first version did, was rejected: it can move the calls to the very gateway at which the resend stalled.

| Nodes, cut off | Client | Last failed append began, after the cut |
|---|---|---|
| 3, 1 | Retry timeout 3 s or 0 | 1.7 to 2.7 s |
| 12, 4 | Defaults, one call at a time | Only the call at the cut failed |
| 9, 3 | Aborts after 2 s | 6.9 and 7.3 s |
| 5, 2 | Aborts after 2 s, and may only append | 2.8 and 3.1 s |

The Go client moves after a handshake, and was not changed.

**Cost.** Up to two requests per endpoint after a failed call, one probe at a time. While calls fail everywhere, as for a lost partition, the client cycles through the serving endpoints.
A probe still keeps a Node.js process alive for up to two attempt timeouts.

**Not covered.** Callers that always abort within 3 s stay at a gateway that is ready and answers `head`, but completes no append, as one can that has a replica and reaches no other. The client cannot tell that from a lost partition or a slow call.
The same holds for an unready gateway whose proxy does not forward `/readyz`, and for callers that abort a resend before a working but slow endpoint completes it.
A probe after an aborted resend can also move calls to such a gateway. After an outage of 8 s, a tester had 2 to 8 of 36 clients there, against none before that rule, and 11 to 15 with the sixth release. The rule stays, because without it callers that abort after 5 s never pass two such gateways.
Starting every probe at the next endpoint would cover it. That was not built: each harmless abort would move all calls, also onto such a gateway.
A scripted test shows all three cases, `test_known_bug_cancelled_calls_stay_at_a_gateway_that_is_ready_but_completes_no_append`.

**Tests.** "short calls use ..." and "after an aborted resend ..." in `endpoints.test.ts`, `test_short_calls_move_only_to_a_serving_endpoint`
and `test_probe_after_a_cancelled_resend_begins_after_its_endpoint`.
