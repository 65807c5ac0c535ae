# TypeScript and Python stayed on a refusing or silent endpoint

**Found by** independent testers, models. Both clients had all four faults.

| Symptom | Cause | Fix |
|---|---|---|
| After one restart, every call got `unauthenticated` or `cluster_changed` from one endpoint of three | Only a transient error advanced the endpoint | These two codes advance it too. They end a call or subscription once all endpoints have given one, or one endpoint has given two |
| A subscription could not start while its first endpoint was paused | The idle timeout used up the retry timeout | The deadline applies only after each endpoint was tried |
| One 404 of a proxy ended a subscription at the next outage | Its deadline stayed | Any other error clears it, as in Go |
| `erase` never returned from a paused endpoint | It has no timeout, since it answers at its end | While it waits, the client requests `/healthz` once per attempt timeout, and leaves an endpoint that does not answer |

**Rejected.** Resending a refusal until the retry timeout: a wrong token would take 10 s to report whenever one node is down.

**Cost.** A true refusal takes one request per endpoint. A subscription that starts at a paused endpoint still waits 10 s. Behind a load balancer, the probe of `erase` may reach another node than the erasure.

**Tests.** `test_failover.py` and `failover.test.ts`.
