# Some changes by a registered decide are compared only at the end of a task

**Found by:** the developers, in the fix of bug-typescript-shared-object-changes.md; the third case while writing the tests of the other two.

**Symptom.**

1. Late in a burst on a large layout, one decision adds a hold to a module-level array of its state, and a later one removes it. The decisions in between see the hold.
2. Late in such a burst, `decide` fills a small table of its state by name. The entry is removed, and the command gets `decider_failed`.
3. The same happens with one command and no layout, if `decide` fills the table before it reads it through its state.

**Cause.** After 16,384 compared values, `guard.ts` leaves the shared objects to one comparison at the end of the task. That cannot see a reversed change. Nor can it
tell a change by name from one through a state, which takes a repetition of the one call on a copy. In the third case, a view reports the table to the guard
only when `decide` reads it, so the guard's snapshot already has the entry, and again only the end of the task finds the change.

**Fix.** Open. Without the bound, each decision costs the size of the shared objects that it reads, which stalls valid programs on a large catalog
(bug-typescript-deleted-templates.md). In another attempt, none of 1,000 concurrent commands that read a catalog of 20,000 objects was answered in 15 s; with the bound, all were
in 0.2 s (one run each on three nodes, at a load average of about 150 on 32 cores). Refusing beyond the bound would fail that same valid program. No fix of the third case has been tried, for lack of time.

**Test.** Expected failures in `clients/typescript/test/shared_objects.test.ts`: "a change by decide that a later decision of a burst reverses ...", "decide can fill a table in
its state by name late in a burst" and "decide can fill a table by name before it reads it through its state". The first two get the right answer with 3 seats instead of 20,000.
