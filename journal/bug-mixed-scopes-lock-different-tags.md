# Deciders with different token scopes lock different tags of one item

**Found by** an independent tester (a model).

**How it showed.** Four Go processes with 400 callers each decided on one folded item with the tags `show:0` and `tenant:a` for 8 s. No answer was wrong.

| Tokens | Commits | `overloaded` | Slowest call |
|---|---|---|---|
| Two that may read only `tenant:a`, and two unscoped (three runs) | 45,000 to 59,000 | 180,000 to 385,000 | 4.1 s |
| All unscoped | 328,000 | 0 | 0.08 s |
| All scoped | 313,000 | 0 | 0.11 s |

**Cause.** `selectLock` takes the first tag that the process's own token may lock. One group holds `show:0` and the other `tenant:a`, so their chains conflict instead of taking turns.

**Open.** Two fixes were built and undone. Both act on an item after six conflicts under its lock. Each row has runs of the case above, on three cores.

| The item's lock after those conflicts | Commits | `overloaded` |
|---|---|---|
| Unchanged | 45,000 | 210,000 |
| Its first and its last tag | 46,000 | 17,000, and the scoped processes still starved |
| Only its last tag (three runs) | 188,000 to 234,000 | 36,000, 0 and 7 |
| For comparison, equal scopes | 233,000 | 0 |

The second makes the error rarer, but a decider cannot tell those conflicts from others. With equal scopes and 20 shows, commands that also write a second show
made nearly all items lock the tenant. Plain appends to another show of that tenant then fell from 33,000 to between 7,000 and 8,000, in both runs.
An exact choice needs the scopes of the other deciders' tokens, which no message carries.

**Test.** `TestKnownBugDecidersWithDifferentScopesLockDifferentTags` is expected to fail.
