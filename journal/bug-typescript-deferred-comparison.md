# Some changes by a registered decide are compared only at the end of a task

**Found by:** the developers, in the fix of bug-typescript-shared-object-changes.md; the third case while writing the tests of the other two.

**Symptom.**

1. Late in a burst on a large layout, one decision adds a hold to a module-level array of its state, and a later one removes it. The decisions in between see the hold.
2. Late in such a burst, `decide` fills a small table of its state by name. The entry is removed, and the command gets `decider_failed`.
3. The same happens with one command and no layout, if `decide` fills the table before it reads it through its state.

**Cause.** After 16,384 compared values, `guard.ts` leaves the shared objects to one comparison at the end of the task. That cannot see a reversed change. Nor can it
tell a change by name from one through a state, which takes a repetition of the one call on a copy. In the third case, a view reports the table to the guard
only when `decide` reads it, so the guard's snapshot already has the entry, and again only the end of the task finds the change.

**Fix.** The bound and the deferral are deleted, so each decision is compared. For the objects that the constants watch, the guard uses their snapshots, which precede the call.
That ends the third case, and saves a traversal. In a first version with that traversal, none of 1,000 concurrent commands on a catalog of 20,000 objects was answered in 40 s.

**Test.** `clients/typescript/test/shared_objects.test.ts`: "a change by decide that a later decision of a burst reverses ...", "decide can fill a table in
its state by name late in a burst" and "decide can fill a table by name before it reads it through its state".

**Cost.** See bug-typescript-reversed-change.md. "a decide that applies its own event does not visit a frozen catalog ..." in `templates.test.ts` used to hold for an unfrozen one.
