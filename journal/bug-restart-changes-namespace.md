# A restart could change the namespace of a secret

**Found by:** an independent tester (a model).

**Symptom.** While nodes restarted with a file that gave a token a namespace, a resend committed its key again. The Helm chart changes tokens by restarts.

**Cause.** Only a reload compared the namespaces, and only with the tokens in memory. Removing a token and adding it again passed that check too.

**Fix.** `token-namespaces.json` in the data directory maps the SHA-256 of every secret that the node has accepted to its namespace. A start and a reload both refuse a file that differs.
The previous release ignores that file.

**Still open.** A node with an empty directory has nothing to compare with, and neither has the first start after the upgrade. To close that, the binding must be in the cluster's map, which needs a
new cluster version. Appending the binding as a keyed event would need none, but would put events into users' logs.

**Tests.** `TestSecretKeepsItsNamespaceAcrossRestartsAndRemovals`. `TestKnownBugNewNodeGivesASecretAnotherNamespace` shows the rest.
