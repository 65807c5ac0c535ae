# Faults of the Helm chart

**Found by** an independent tester (a model), by reading.

## The Service had no pod during a restore

**Cause.** A node that is being restored fails `/readyz`, which was the readiness probe. So a restore through the Service could not resume, and neither `status` nor `cancel-restore` reached a node.

| Option | Result |
|---|---|
| `publishNotReadyAddresses` | Rejected. Clients would also reach pods that are starting, stopping or cut off |
| A second Service for operators | Rejected. The default address would still fail, and existing certificates lack the name |
| The probe is `/readyz?exclude=restore` | Chosen. Other load balancers keep the former answer, and an earlier image ignores the parameter |

**Test.** `TestPodOfTheChartStaysReadyDuringARestore`. **Cost.** During a restore, clients get the node's `unavailable` instead of a refused connection.

## Argo CD and `helm template` replaced the authority and the tokens

**Cause.** The chart keeps its generated Secrets with `lookup`, which returns nothing without access to the cluster.

**Fix.** The chart refuses to generate a Secret in that case, and names the value to set. It lists the namespace's Secrets, as Helm itself must: with access, even an empty list is not an empty result.
Deriving the Secrets from a value was rejected, because that value would be a secret in the repository that Argo CD reads.

**Test.** `TestChartRefusesUnsafeValues`. **Cost.** `helm template` and `--dry-run=client` need both existing Secrets. `--dry-run=server` does not.

## Argo CD could not install the chart

**Cause.** Argo CD cannot tell an installation from an upgrade, and runs a `pre-upgrade` hook before every synchronization. So the check of redundancy ran before any node existed. This is from Argo CD's documentation and source; it was not run.
With `helm template`, the hook was a plain job whose immutable template broke the next change of the image.

**Fix.** The chart renders the hook only with access to the cluster. Argo CD's own hook annotation was rejected, because it leaves the second case.

**Test.** `TestChartWithoutClusterAccessHasNoHook`. **Cost.** There, the operator checks redundancy before an upgrade.

## The PodMonitor named a Secret that nothing created

**Cause.** Its default Secret exists only if the chart generates the token `monitoring`. The refusal above made `existingTokensSecret` common, and the scrape then stopped without an error.

**Fix.** The chart then requires `podMonitor.tokenSecret`. **Test.** `TestChartRefusesUnsafeValues`.

## Open: an eviction during an upgrade can leave two pods down

**Cause.** With `podManagementPolicy: Parallel`, the StatefulSet controller deletes the next outdated pod even while one with a lower ordinal is down, and a deletion ignores the disruption budget. No data is lost.

| Option | Result |
|---|---|
| The feature gate `MaxUnavailableStatefulSet` | It works: with the gate on Kubernetes 1.34, the test's second pod was not stopped within 20 s. Without it that takes under 5 s. But a chart cannot set it |
| `OrderedReady` | Not built. No pod is ready before the others run, so the second one would never be created |
| A `preStop` wait for redundancy | Not built. An evicted and an upgraded pod can pass it at the same moment |
| `OnDelete`, and a job that evicts the pods in turn | Not built. It is exact, but needs a client of the Kubernetes API, and the right to evict pods |

**Test.** `TestKnownBugUpgradeStopsAPodWhileAnEvictedOneIsDown`.
