# TypeScript and Python never leave a silent endpoint if their callers have short timeouts

**Found by** a tester. The first of three endpoints is paused, and each append has `AbortSignal.timeout(2000)` or `asyncio.timeout(2)`.
In both clients, 0 of 100 appends in 20 s committed.

**Cause.** Only a failed send moved the calls, and a send to a silent endpoint fails after the attempt timeout of 3.25 s. An abort ended every send before that.

| Option | Result |
|---|---|
| Count an abort, or the silence since one, as a failure | Rejected: a healthy gateway holds a call for a lost partition for 3 s, so such calls would move all others, perhaps to a silent endpoint |
| Let the aborted send continue | Rejected: an abort must end the upload |
| Probe `/healthz` | Rejected: a gateway that is cut off from the cluster answers it |
| Run one `head` call that no caller can abort | Chosen |

**Fix.** After an aborted send to the current endpoint, the next call also starts a `head` call in the background, one at a time and only with several endpoints.
It needs no partition and has the ordinary failover. So it moves all calls if the endpoint is silent, or fails it while another serves it, and otherwise changes nothing.
Now 72 of 100 appends commit, including the last 50. With a lost partition, two silent endpoints and timeouts of 1 s, all appends with a quorum commit within 0.03 s.
The Go client did not have the bug: 100 of 100, with and without discovery.

**Cost.** One more request after an abort. The move takes the caller's timeout plus the attempt timeout. A running probe keeps a Node.js process alive for up to two attempt timeouts. At first it did so for the whole retry timeout, as a second tester found.
The probe did not pass several cut-off endpoints, or one for a token without the read permission, and [was replaced](bug-calls-stay-on-cut-off-endpoint.md).

**Tests.** "aborted calls to the paused endpoint continue at the second one" and its variants in `endpoints.test.ts`, and `test_cancelled_calls_leave_only_a_failed_endpoint`.
