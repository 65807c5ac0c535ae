# A trial fold applied events twice to a shared constant

**Found by** an independent tester (a model), reviewing the fix of bug-typescript-unseen-layout-change.md.

**Symptom.** `initialState` had 100 lockers beside 300 prices, and `evolve` searched for a free locker and marked it in place. With 60 events, that search never ended.
76334a0 hangs too. The code before that fix passed this program, and hung with 300 lockers.

**Cause.** The trial that discovers constants folds each event into two states that still share the lockers, so they get 120 events before the change is undone.

**Fix.** The two folds no longer alternate (`discovery.ts`). The first records each object as it enters the state. Those objects and the changed constants get their
earlier contents back before the second, so no object gets an event twice. A comparison of the constants after each event would be quadratic (bug-typescript-comparison-cost.md).

**Test.** "evolve gets only states that its events produce, beside a large constant, ...".

**Cost.** A cold fold of 20,000 events beside 20,000 unfrozen objects took 2.5 to 3.7 s, and 2.0 to 4.1 s before (three runs each on a busy host).
