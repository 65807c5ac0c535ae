# An append waited behind one that lacked a quorum

**Found by:** independent tester (a model), record of requests.

**How it showed.** With two of six nodes paused, an append on a contended tag took 3 s although all its partitions had quorums.

**Cause.** A gateway writes one candidate per contended item, and defers its rivals until that has finished. The candidate needed a partition of the paused nodes.

**Fix.** A candidate that still waits for replicas when its prepares are resent, after 250 ms, is dropped, and all deferred appends start.

**Test.** `TestAppendsAreNotDeferredBehindOneWithoutAQuorum`.

**Cost.** Those appends are written although most will conflict. The delay is now 250 ms, not none: deferring only behind a submitted candidate would remove it, but would write every rival of a retry storm.
