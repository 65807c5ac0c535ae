# A lost partition moves all calls of a TypeScript or Python client to a silent endpoint

**Found by** a tester. Two of six machines stop responding, the client lists all six, and it sends 10 appends/s.
Of those that need only partitions with a quorum, 1 of 121 (TypeScript) and 3 of 131 (Python) committed within 2 s. Most got `outcome_unknown` after 12 s.

**Cause.** Every transient error advanced the one index that all calls share. The resends for the lost partition passed each running endpoint
within milliseconds, so the index nearly always rested on a silent one. Earlier tests had listed only the running nodes.

| Option | Result |
|---|---|
| Stay after a gateway's own error | Rejected: a gateway that is cut off gives such errors for ever |
| Probe the next endpoint before moving | Not built. It adds requests for the whole outage, and a resend must wait for the probe |
| Move only the failed call, and all calls once it succeeds elsewhere | Chosen |

**Fix.** `EndpointSelector` moves all calls only if their endpoint gives no answer or refuses the client, or if another has served a call that it failed.
An endpoint that has failed without an answer, or has been silent for 250 ms, gets one resend at a time. Otherwise the calls for the lost partition
would get unknown outcomes there, and keep the permits that the others need. All appends with a quorum now commit, in at most 0.02 s, and in at most 0.22 s at 500/s.
The Go client did not have the bug, since it moves only after a handshake.

Three leads in the same code were fixed with it:

- A call ended with `unauthenticated` when it met one endpoint with a stale token twice, although others had answered it in between. A refusal is now final only
  if no gateway has accepted the call since, and every endpoint has failed it. At its deadline, such a call reports the last error of a gateway that accepted it.
- A generated key that stayed fenced was resent without a delay or a bound. It now backs off, and ends with the retry timeout, as in Go.
- The attempt timeout equalled the 3 s after which a gateway refuses a call. So a definite refusal became an unknown outcome, and its endpoint seemed silent. The default is now 3.25 s.

**Cost.** A silent endpoint is left 250 ms later. A call that was refused, also as `overloaded`, can still be the one that tries a silent endpoint.

**Tests.** `endpoints.test.ts`, and in `test_failover.py` the tests from `test_lost_partition_moves_no_other_call_to_a_silent_endpoint` on.
