# evolve can change a layout before the client has seen it

**Found by:** an independent tester (a model), reviewing the second fix of TypeScript states: for a layout from a cache, and for one created after `register`.

**Symptom.** `evolve` puts a layout that other items use too into its state, and sells a seat in place. Another show then has that sale.
A plain fold on the application's objects does the same.

**Cause.** An object is protected from the first scan that finds it in a state. The write can precede that scan.

**Fix.** Partial. A state that is not resident is scanned after each event, and the module-level objects that it takes are protected, whatever their size, until 1,024 are.
Beside large constants, a trial fold does those scans without a comparison per event. A later
write through a state is undone, and items get copies. If a field of the state cannot get a copy before the write, the command is refused.

**Still open.** A layout that is found after 1,024 other objects, and one that only resident states have taken, is not protected. An earlier fix protected both, by
a comparison per event and scans of large states. It made valid programs quadratic and was undone; see bug-typescript-deleted-templates.md. Without the bound,
each fold would compare the layouts of all items, and a cache that supplies new ones would slow a handle without limit. No version noticed the first write to a layout that no state has had:

1. In the call that takes it. Let `getLayout` create and cache the layout. After `(state.seats = getLayout())[0] = true`, all objects are as after
   `state.seats = getLayout()` in a pure program whose layout has seat 0 blocked. Every repetition gives the same too. The second program must work, so the
   first cannot be refused. For a layout that existed before, `TABLE[0] ??= 5; state.table = TABLE` is the same ambiguity: an earlier version
   refused both, and erased the table.
2. In the batch that takes it into a large state. After the batch, the argument above applies. So the entry must be seen before the next event. It can be
   at any index of the state, and JavaScript reports writes only through a proxy, which changes what valid rules do (bug-typescript-state-views.md). That
   leaves a scan per event, which is quadratic and stops valid programs: 600,000 events into a `Set`. Watching all that `evolve` can name was tried twice;
   see bug-typescript-watched-closures.md.

Another tester (a model) found a regression against 76334a0. A state becomes resident with the first event that gives it a module-level object or
over 128 characters. The other events of that step are folded without a scan, so a layout of three seats that the second one takes was not protected. The release
scanned after the whole first step. The tester's patch scans there again.

An audit (by a model) noted that a resident state can be small: one module-level object makes it resident. Such a state is now scanned after each event too, until it has
over 64 keys and values of its own (`discovery.ts`). A developer (a model) found that the trial beside large constants missed `state.seats = LAYOUT` while `state` was still the shared
`initialState`. A trial now ends when a small constant of its state changes, so that it becomes a template first.

29,999 generated programs with resets, layouts, tables and Immer were compared with a plain fold, without a cluster. Before these changes and those of bug-typescript-erased-tables.md
and bug-typescript-frozen-reset.md, 1,454 gave a wrong answer and 3,137 were refused; after them, 73 and 401. Of the 25,408 that were right before, 1 is now wrong and 11 are refused.
The sampled wrong answers take a layout into a large state, which the earlier code had sometimes found in another refold. The sampled new refusals do that too, or fill two tables in one batch.

A program avoids all of them by copying or deeply freezing the layout.

**Test.** Expected failures: "evolve does not change a layout of other items in ..." in `clients/typescript/test/known_bugs.test.ts`; "evolve changes its own copy
of a module-level layout ...", after 300 events, and "a layout that enters, changes and leaves a large state ..." in `states.test.ts`.
"a layout that the second event of a small state takes stays intact", in `shared_objects.test.ts`, passes, as do "a layout of ... seats that one batch takes and changes ...",
"a layout stays intact if ..." and "a layout that evolve assigns to an initial object ...". "a layout stays intact after states have taken 1024 other objects" is an expected failure.

**Cost.** A new large state is scanned: 1,000 sales in 20 shows whose `evolve` creates 20,000 seats took 2.1 s, and 0.7 s before (one run each on a busy host). See also bug-typescript-deleted-templates.md.
A cold fold of 100,000 events into a small state with a module-level object took 0.3 to 0.6 s instead of 0.1 to 0.2 s, and with 18 objects in that state 2.4 to 3.0 s instead of 0.2 to 0.3 s (three runs each).

An independent tester (a model) found wrong answers where 76334a0 refuses: the first batch of a large state takes a layout, and the twin's fold changes it again.
That state is again encoded before and after the twin's fold. The layout stays changed; see bug-typescript-corrupted-layout.md. The test is "a command fails if the first batch of a large state ...".
