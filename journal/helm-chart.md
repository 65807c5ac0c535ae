# The Helm chart

## Problem

There was no image and no chart. A chart must keep the rules of a manual deployment: one initialization, one node down at a time, stable names, and a private authority.

## Decisions

| Question | Chosen | Rejected, without a build |
|---|---|---|
| Zones | One StatefulSet with a spread constraint. The zone is the pod's label, which Kubernetes 1.35 copies from its machine | A StatefulSet per zone: Helm upgrades all at once, which stops a replica in each. An init container that reads the Node: it needs a cluster-wide role and a second image |
| Initialization | An ordinary job with `init --if-needed`, named by a hash of its template | A post-install hook: `--wait` runs it only after the pods are ready, which needs it. A job only at installation: an upgrade could not repair a failed one. Initialization inside `serve`: an empty disk could create a second cluster |
| Seeds | The headless service | A list of pods: growth would change the template and restart all nodes |
| A second node down during an upgrade | A pre-upgrade job with `status --require-redundant` | A preStop wait: the grace period ends it, and it delays the deletion of a broken pod |
| Certificates | One wildcard certificate, issued anew at each upgrade under a kept authority. Or existing Secrets | One per pod: all peers have the same rights anyway. Requiring cert-manager |

The check runs once, before the upgrade. A node that fails during the upgrade can still overlap with a planned restart, which costs availability but no data.

## Testing without a container engine

A schema check would not show whether the pods ever become ready. conda-forge has the control plane, so the test runs it and replaces only the kubelet and DNS.
The real scheduler, disruption budget, pod security admission and Helm hooks then take part. The test takes about a minute, and the chart passed at its first run.
The only failure so far was the test's own: its kubelet reported the pods that the cleanup had killed.
