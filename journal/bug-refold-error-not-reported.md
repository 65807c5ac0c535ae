# A fold's panic during a refold never reached the command

**Found by:** an independent tester (a model), clients.

**Symptom.** A fold with a mutable state failed on a recent event of a contended item. 19 of 20 Go commands refolded the item until their 10 s deadline,
with over 4,100 panics. About half of the TypeScript commands ended with `outcome_unknown`. No release had the bug.

**Cause.** Since pages are folded in slices, a refold wakes its waiters before the last slice of a page is folded. When that slice failed, they were
queued for their lock, so the error reached nobody, and they started another refold.

**Fix.** The refold keeps the error, and each decision keeps the refold for which it has waited. It checks that before it loads its inputs.
A later command starts a new refold, so an error is never cached for the item.

**Test.** `TestRefoldErrorReachesCommandsThatWaitForALock` in `internal/decide`.

**Cost.** A pointer per decision.
