# evolve can change a layout before the client has seen it

**Found by:** an independent tester (a model), reviewing the second fix of TypeScript states: for a layout from a cache, and for one created after `register`.

**Symptom.** `evolve` puts a layout that other items use too into its state, and sells a seat in place. Another show then has that sale.
A plain fold on the application's objects does the same.

**Cause.** An object is protected from the first scan that finds it in a state. The write can precede that scan.

**Fix.** Partial. Where the layout comes from no longer matters: a cache, a late variable, a package or the `this` of an arrow function. It is copied if a scan
lies between its entry and the write. That holds for every event of a state of up to 128 values, for a single event of any state, and for a large state until
its scans have visited 65,536 values. Once a state has had the layout, a write in the call or batch that takes it is refused. So is a later write to a layout that a
batch has brought in, since that batch may have changed it.

**Still open,** for the first write to a layout that no state has had:

1. In the call that takes it. Let `getLayout` create and cache the layout. After `(state.seats = getLayout())[0] = true`, all objects are as after
   `state.seats = getLayout()` in a pure program whose layout has seat 0 blocked. Every repetition gives the same too. The second program must work, so the
   first cannot be refused. For a layout that existed before, `TABLE[0] ??= 5; state.table = TABLE` is the same ambiguity: an earlier version
   refused both, and erased the table.
2. In the batch that takes it into a large state. After the batch, the argument above applies. So the entry must be seen before the next event. It can be
   at any index of the state, and JavaScript reports writes only through a proxy, which changes what valid rules do (bug-typescript-state-views.md). That
   leaves a scan per event, which is quadratic and stops valid programs: 600,000 events into a `Set`. Watching all that `evolve` can name was tried twice;
   see bug-typescript-watched-closures.md.

A program avoids both by copying or deeply freezing the layout.

**Test.** `clients/typescript/test/known_bugs.test.ts`: "evolve does not change a layout of other items in ...", two expected failures. The closed cases are in
`programs.ts`, and in `states.test.ts`: "evolve cannot change an object that a state has had unnoticed ...", "evolve is refused once it changes a layout ...".

**Cost.** After a refusal, the handle fails every command, since the layout may be damaged.
