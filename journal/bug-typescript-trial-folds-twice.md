# A trial fold applies events twice to a shared constant (open)

**Found by** an independent tester (a model), reviewing the fix of bug-typescript-unseen-layout-change.md.

**Symptom.** `initialState` had 100 lockers beside 300 prices, and `evolve` searched for a free locker and marked it in place. With 60 events, that search never ended.
76334a0 hangs too. The code before that fix passed this program, and hung with 300 lockers.

**Cause.** The trial that discovers constants folds each event into two states that still share the lockers, so they get 120 events before the change is undone.

**Fix.** None has been tried. The trial could compare the constants before each second call.

**Test.** "evolve gets only states that its events produce, beside a large constant", as an expected failure.
