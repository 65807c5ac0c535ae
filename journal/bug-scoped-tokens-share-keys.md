# Scoped tokens without a namespace share their keys

**Found by** an independent tester (a model). **Not fixed.**

**Symptom.** One team's token uses up or fences a key that another team will use, or learns that it is used.

**Cause.** Without a `namespace`, a token has the keys of all unscoped tokens, so that a change of its name, secret or scope commits no resend twice.

## The store cannot tell a team from a changed token

**Requirement.** A key that a token without a namespace has used stays used for every other such token. Released programs rely on it: an application keeps its keys when an operator replaces its token.

| Execution | Steps |
|---|---|
| One application | Its command commits under the key K with the token A. An operator gives it the token B, with another name, secret and scope, and deploys a rule with other events. The command is repeated under K. |
| Two teams | The same tokens and requests, but B belongs to another team. |

The store has the same inputs in both. It must not commit the second request in the first, so B's key is used up in the second. A lookup must not answer "not committed", and a fence must stop the earlier call, for the same reason. ∎

The missing input is which tokens belong together, and that is what `namespace` states.

## Attempt

The requirement is a choice, so the default namespace was built. A scoped token without one got its name as the namespace of new keys. The gateway first looked up the bare key, and kept it if its append was visible to the token, so stored keys stayed used.
Each row is one key on a real node, sent with one token, and again after a reload.

| Second send | Now | Attempt |
|---|---|---|
| Another team, other events | `idempotency_key_reused` | Commits |
| The token has gained a scope | Duplicate | Duplicate |
| It has a new secret | Duplicate | Duplicate |
| It has a new name | Duplicate | **Commits twice** |
| It has lost its scope | Duplicate | **Commits twice** |
| Another service with an equal scope sends the same outbox | Duplicate | **Commits twice** |

The map's [binding of a secret](bug-restart-changes-namespace.md) could save the fourth and fifth rows, but not a token that also has a new secret. The attempt also costs a lookup per append. It trades a refusal for a silent second commit, so it was dropped.

Refusing a scoped token without a namespace would stop every such program at the upgrade, and the remedy, a new namespace, lets its stored keys commit again.

**Test.** `TestKnownBugScopedTokenWithoutANamespaceConsumesTheKeyOfAnother`.
