# Erasures without a match stalled every catch-up

**Found by:** an independent tester (a model).

**Symptom.** While four callers confirmed erasures that matched nothing, an emptied node was not ready within 40 s. Without them it took 0.5 s.

**Cause.** Each such erasure raises the map's purge version. A node then dropped all its fetches, because their blocks could bring refused rows after the purge. A new fetch needs 10 ms and a round trip.

**Fix.** For 10 s after a purge request, a fetch names a purge version that no peer has reached. Peers of this and the previous release then send only committed rows, so a further purge need not drop it.
The 10 s decide only when the faster path is tried again.

**Rejected.** Asking for committed rows whenever the node's own purge is pending needs no duration. But an empty node's first purge waits until it is quiet, so every catch-up would take the slower path.

**Test.** `TestCopyEndsWhilePurgeRequestsKeepArriving`.
