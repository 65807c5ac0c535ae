# Changes by a registered decide reached module-level objects

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** `decide` marked seats of a module-level layout of 2,000. The marks stayed, also in other shows. The developers found the same for
`evolve`, and for any object that entered a state that was already large.

**Cause.** Only 1,024 shared objects were watched, only those of small states, and only once per task.

**Fix.** Views and copies report each shared object that they give to `decide`, and all that it reaches is compared after the call (`guard.ts`).
A call that has changed one through its state is undone, and repeated on a copy. A change by name stays. Deeply frozen objects are visited once.
After 16,384 values, a task compares the objects of its remaining decisions once, at its end. If that finds a change, it is undone, the task runs again, and
every decision is compared from then on. What that misses is in bug-typescript-deferred-comparison.md.

Earlier versions also watched all objects that `evolve` can name. One searched into handles, and with them its own earlier results, until a test used 5 GB.
Their other regressions are in bug-typescript-state-regressions.md and bug-typescript-watched-closures.md, which deleted that search.

Still open for `evolve`: bug-typescript-unseen-layout-change.md.

Two mistakes of this fix showed before it landed. A run on views and the following run on a copy both changed a layout before it was compared. And comparing
20,000 objects used up the time of each task, so 1,000 decisions took 22 s of CPU time; that time no longer counts.

**Test.** `clients/typescript/test/states.test.ts`: "decide does not change a module-level layout ...". `templates.test.ts`: "a change that decide makes
late in a burst does not stay in a large layout".

**Cost.** Each task visits the unfrozen shared objects that its decisions receive, at least twice. 36 decisions and 6,000 events on a catalog of 5,000 objects
took 1.7 s of CPU time, and 1.0 s in 76334a0.
