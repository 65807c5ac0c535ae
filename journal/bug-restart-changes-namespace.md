# A restart or a new node could change the namespace of a secret

**Found by:** an independent tester (a model).

**Symptom.** While nodes restarted with a file that gave a token a namespace, a resend committed its key again. The Helm chart changes tokens by restarts.

**Cause.** Only a reload compared the namespaces, and only with the tokens in memory. The first fix stored them in `token-namespaces.json`, but that is one node's
knowledge of a fact about the cluster: a node with an empty directory, or without a tokens file, had nothing to compare with.

**Fix.** From cluster version 7 on, the map binds 8 bytes of the SHA-256 of each secret to a namespace. Gateways offer their bindings in heartbeats, and the first in the log stays.
A gateway admits a request only if its view has that binding. With another namespace it answers `unavailable`, since other nodes may serve the secret, and is not ready.
A node without tokens refuses a secret that the map binds to a namespace.

The file guards a cluster at version 6, and its content is offered at the raise. Afterwards only the map counts: otherwise a new node that had stored a wrong namespace before it joined would refuse the corrected file for good.

| Option | Why not |
|---|---|
| Append the binding as a keyed event | It needs no cluster version, but puts events into users' logs |
| Bind at the registration | A reload has none |
| Bind at the first use | After the raise, an idle token would stay unprotected, and a new node could bind it first |
| A message to the leader, as for a drain | A gateway that reaches the leader only through a relay could not bind |
| Refuse a request until its binding has committed | Calls would fail at the raise and after each reload. They wait instead, for up to 3 s |

**Limits.** A cluster at version 6 has only the file. A standby or a restored cluster has its own map, so it needs the same namespaces as its source.

**Cost.** The map grows by 9 bytes and the namespace for each secret, for good. A new secret works only after one commit of the sequencer. Each request costs a binary search.
During a raise, 2,529 appends of three writers all succeeded, and the slowest took 11 ms.

**Tests.** `TestNewNodeCannotGiveASecretAnotherNamespace`, `TestFirstOfferBindsASecretAfterTheRaise`, `TestStoredNamespacesAreOfferedToTheMap`, `TestSecretKeepsItsNamespaceAcrossRestartsAndRemovals`.
On three processes of the sixth release, upgraded, a wiped node with another namespace committed the key twice without the raise, and refused the resend after it.
