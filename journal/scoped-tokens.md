# Scoped tokens

## Problem

Rights covered the whole store: a marketing token read customers' emails and appended refunds. The store has about 50 endpoints, and
several results describe events without returning them: conflicts, totals, stored results, lock grants, notes and hot tags.

## Refuse the request, or filter the result

| Option | Result |
|---|---|
| Filter events as they leave | Rejected. A fold over a filtered read decides on part of its item, and a condition would still see the rest. Counts and conflicts cannot be filtered at the gateway. |
| Add the scope to each query item | Rejected. The index has no prefix match, and it narrows silently. |
| Admit a request only if all that it could match or write is in the scope | Chosen. Conflicts, missed events, totals and tombstones are then in the scope by construction. |

Every request already passed `admitRequest`, from the fast decoder too, so the check is one call there. An unknown request type is refused, and so is an endpoint that `scopeRules` lacks.

Reading needs one tag with a prefix, since an item's tags are a conjunction. Appending needs all tags, since each tag changes the outcome of other writers' conditions.

## Keys

A key does not show what its append holds.

| Option | Result |
|---|---|
| Each scoped token gets a namespace, by default its name | Rejected. Adding a scope to a running application would change its keys, and the resends after the reload would commit twice. |
| Refuse lookups without a namespace | Rejected. `Decide` needs them, and would fail only at its first retry. |
| Read the append of a committed key, and withhold the answer if an event is hidden | Chosen. It costs one read per repeated key, and nothing for an unused one. |

For the first reason, a reload refuses to change the namespace of a secret. Checkpoint tags get the prefix of the namespace on the server, so no client changes.

### A decider that appends what it cannot read

Without a namespace, its own append was hidden from it, so each repetition of the key ended in `outcome_unknown`. A model that tested the feature saw this for 34 of 46,060 calls
while three nodes were killed, and for none of 46,189 with a namespace.

| Option | Result |
|---|---|
| Show appendable events without a namespace too | Rejected. It returns the stored results of other teams that append the same type. |
| Refuse such a token when the file is loaded | Rejected. Plain appends and projections never look up a key, and the remedy, a new namespace, resets their keys and checkpoints. |
| Refuse an append with a receipt or `isProvisional` if its lookup would be withheld | Chosen. The first call fails before it commits, and the error names both remedies. Admission and lookup share `findLookupViolation`. |

## Checkpoints

Only an item whose one type is the checkpoint's gets the prefix of the namespace. At first, all other items passed unchanged: one without tags, one with two types, or a lock
read other namespaces' checkpoints, and a condition without types missed the token's own, so that a conflicting append committed.

Rewriting those items too would need two items for one, which counts, limits and locks cannot express. They are refused instead. To recognize them, a namespace's checkpoint tags must start with
`tagstore.`, as those of projections do. `read: all` still includes every checkpoint, since a query without items returns them.

## Wrong guesses

- That an admitted lock reveals nothing. `changedAt` starts at the tag's latest event of any type, and rises to the latest tombstone: a test got position 2, that of a hidden event.
  Scoped callers now get the grant's position there, which is a valid bound and costs them one read.
- That workers must be refused, because the node reads for them. It does so through its own gRPC listener with the worker's token, so the check applies.
  But workers and notes were matched by token name, which tokens with different scopes may share. The identity is now the name and the scope.
- That the check of a batched call could follow `ToAppend`. That copies the key, which would have stayed outside the namespace.

## Cost

The machine (32 cores) had a load average above 100 throughout.

| Measurement | No scope | Scope | Scope and namespace |
|---|---|---|---|
| `BenchmarkAdmitBatchedCall`, ns, three runs | 732–768 | 864–917 | 1,139–1,275, with one allocation |
| Share of `applyScope` in the profiles of 3 nodes, `bench onsale` at 60,000/s, three runs | none | 0.14, 0.57, 0.80% | 0.44, 0.66, 0.70% |
| Server µs per commit at 80,000/s, six alternating runs | 31–60 | 33–66 | 37–58 |

The wrapper of the lane adds at most 0.22% of its own. The last row is too noisy to resolve 2%, and two or three runs of each column left calls unanswered; the profiles are the evidence.
The benchmark's follower and final check read the whole log, so they ran with an unscoped token. With `--style decide` at 6,000/s, scoped and unscoped runs had the same rate and no violation.

## Cost of the check

In CPU profiles of three nodes under `bench onsale` at 60,000 purchases/s, with three types and four prefixes, the check took 0.1 to 0.8% of the servers' time, with or without a namespace.
A lookup of a committed key costs a scoped token one further read, and so does each lock grant. A token without a scope pays one comparison per call.
