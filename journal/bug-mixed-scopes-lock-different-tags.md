# Deciders with different token scopes lock different tags of one item

**Found by** an independent tester (a model).

**How it showed.** Four Go processes with 400 callers each decided on one folded item with the tags `show:0` and `tenant:a` for 8 s. No answer was wrong.

| Tokens | Commits | `overloaded` | Slowest call |
|---|---|---|---|
| Two that may read only `tenant:a`, and two unscoped (three runs) | 45,000 to 59,000 | 180,000 to 385,000 | 4.1 s |
| All unscoped | 328,000 | 0 | 0.08 s |
| All scoped | 313,000 | 0 | 0.11 s |

**Cause.** `selectLock` takes the first tag that the process's own token may lock. One group holds `show:0` and the other `tenant:a`, so their chains conflict instead of taking turns.

**Open.** No fix was attempted. I would let a decision that still conflicts under its lock take the locks of all the item's tags that its token may lock.
Deciders whose scopes share a tag of the item then take turns, without a new message. That also delays the other writers of a broad tag, and does not help two scopes without a common tag.

**Test.** `TestKnownBugDecidersWithDifferentScopesLockDifferentTags` is expected to fail. It compares the first lock requests, so that fix would have to add the conflicts to it.
