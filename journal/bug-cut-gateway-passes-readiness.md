# A gateway that reached no storage node passed `/readyz`

**Found by** a model that [compared the documents](bug-documents-contradict.md).

**Symptom.** A gateway without replicas was cut from the storage nodes, but not from the voters. Go clients and workers left it, while a load balancer or a Kubernetes Service would keep it.

**Cause.** Only the readiness for Go clients and workers used `ProbeStorage`.

**Fix.** Its result is a fault of the node, so `/readyz` fails and status names the cause. The lane's wider `IsIsolated` stays out: it is also set when no node of another zone answers,
so the loss of one of two zones could take every remaining gateway from the load balancer.

**Test.** `TestGatewayWithoutStorageEndsWorkerSessionsAndIsUnready`. With eight processes in divided roles, the cut gateway was still ready after 10 s before the fix.
It now fails within 6 s, and was ready 1.5 s after the links returned. The other gateway stayed ready, also with two of three storage nodes killed.

**Cost.** One more call of a lane per health check. Not measured.
