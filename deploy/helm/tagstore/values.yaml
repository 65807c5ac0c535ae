# `helm upgrade` starts only if the cluster is redundant, unless you pass --no-hooks. It also renews the certificate,
# for which no pod restarts. A disruption budget lets one pod be evicted at a time, while the others have caught up.
# `helm uninstall` keeps the volumes and the authority, but not the tokens.

# Required: an image built from the repository's Dockerfile, as REPOSITORY:TAG.
image: ""
imagePullSecrets: []

# At least 3. Drain the highest nodes before you lower it.
replicas: 3
# These cannot change after the installation. clusterDomain is a part of each node's ID.
partitions: 64
clusterDomain: cluster.local
storage:
  size: 20Gi
  # Empty selects the default class. Use local solid-state disks if you can.
  className: ""

# Spreads the pods over zones, and gives each node its zone. Set it to false if the machines have no zone label.
zones: true
# Kubernetes copies a machine's zone label to its pods from version 1.35. Set this if an earlier
# version has the feature gate PodTopologyLabelsAdmission. Three replicas do not need the label.
hasPodTopologyLabels: false
# Allows several nodes on one machine, whose loss may then stop the cluster.
shareMachines: false

# Further settings of `tagstore serve`. Leave memory beyond `memory` for the page cache.
settings:
  memory: 2GiB
  log-format: json
resources:
  requests: { cpu: "2", memory: 4Gi }
  limits: { memory: 4Gi }
# Further variables of the nodes, such as OTEL_EXPORTER_OTLP_ENDPOINT.
env: []

tls:
  # A Secret with ca.crt, tls.crt and tls.key. If it is empty, the chart creates an authority.
  # Argo CD and `helm template` require it and existingTokensSecret, because they cannot read the Secrets that an earlier run has generated.
  # The certificate must name *.RELEASE-nodes.NAMESPACE.svc.cluster.local and RELEASE.NAMESPACE.svc.cluster.local,
  # and allow server and client authentication. Its authority must sign nothing else.
  existingSecret: ""
  # Further names in the certificate that the chart issues.
  extraNames: []

# The entries of the tokens file by name, without `secret`. The chart adds the admin token "operator".
# To replace a secret, add a token, move the clients, and remove the old one.
tokens:
  application: { rights: "read,append" }
  monitoring: { rights: monitor }
  backup: { rights: backup }
# Replaces `tokens`: a Secret with tokens.yaml, and an admin token's secret in operator-token.
# After a change to that Secret, run `kubectl rollout restart`.
existingTokensSecret: ""

# A PodMonitor for the Prometheus operator.
podMonitor:
  enabled: false
  labels: {}
  # The Secret whose key "token" has the monitor right. The default is that of the token "monitoring".
  tokenSecret: ""

# The time for which an upgraded pod must be ready before the next one stops.
minReadySeconds: 10
podAnnotations: {}
priorityClassName: ""
nodeSelector: {}
tolerations: []
