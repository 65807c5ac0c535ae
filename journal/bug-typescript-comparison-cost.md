# Large initial objects are compared for each task or event

**Found by:** an independent tester (a model), reviewing the restored templates of TypeScript states.

**Symptom.** The answers are right, but slow. The tester measured:

| Program | 76334a0 | Before the fixes |
|---|---|---|
| 200 sequential sales, in place, in an initial object of 20,000 keys; CPU time | 1.2 s | 6.8 s |
| A fold of 20,000 events that change a basket beside an unfrozen array of 20,000 prices; wall time | 0.2 s | 8.0 s |
| 1,000 commands whose `decide` pushes to an initial array that `evolve` replaces, beside a catalog of 5,000 objects | 0.4 s | Over 25 s |

**Cause.** A template stays watched unless its family has over 32 members; the release counted the contents. And `checkSmallConstants` compares the siblings of templates
after each event of a small state, whatever their size. After a write by `decide`, the guard compares each decision until there is a new template, and the third program never has one.

**Fix.**

1. A state can get a template again only if `evolve` takes it by name. So a large template of an initial state is no longer compared if each `evolve` names only
   its own variables and built-in objects (`captures.ts`). **It stays open for any other `evolve`**, even one that only calls a helper: a variable can get
   the template after any search, and without the comparison two items then share their seats.
2. The tester's patch folds whole batches beside large constants.
3. Beside over 16,384 constant values, a small part of an initial state that `decide` has changed is compared in each decision, and the rest is deferred as for any program.
   The task runs again with all comparisons if another constant has changed at its end, or if the repetition on a copy has another outcome than the first call.

CPU time of the client on three nodes, in three runs of each at a load average of about 150 on 32 cores:

| Program | 76334a0 | Before | After |
|---|---|---|---|
| The first | 1.1 s | 6.1 to 6.2 s | 1.2 to 1.3 s |
| The third, on 100 items | 1.3 to 1.5 s | 5.7 to 6.4 s | 0.4 to 0.5 s |

**Test.** In `clients/typescript/test/shared_objects.test.ts`, counting visits: "a task does not visit a large initial object of which states have copies ...", which is an
expected failure with a helper; "a fold does not visit an unchanged initial array for each event"; and "a decide that changes an initial array that evolve replaces ...".
"a large initial array stays intact ..." and "no change stays if a decide ..." check the answers.

**Cost.** Programs of the third kind now have the gaps of bug-typescript-deferred-comparison.md for their other objects, like those that change nothing, and as in 76334a0.
