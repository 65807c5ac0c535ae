# Large initial objects are compared for each task or event

**Found by:** an independent tester (a model), reviewing the restored templates of TypeScript states.

**Symptom.** The answers are right, but slow. The tester measured:

| Program | 76334a0 | Now |
|---|---|---|
| 200 sequential sales, in place, in an initial object of 20,000 keys; CPU time | 1.2 s | 6.8 s |
| A fold of 20,000 events that change a basket beside an unfrozen array of 20,000 prices; wall time | 0.2 s | 8.0 s |
| 1,000 commands whose `decide` pushes to an initial array that `evolve` replaces, beside a catalog of 5,000 objects | 0.4 s | Over 25 s |

**Cause.** A template stays watched unless its family has over 32 members; the release counted the contents. And the siblings of templates were compared
after each event of a small state, whatever their size. The guard compares the catalog for each decision.

**Fix.** The tester's patch folds whole batches beside large constants, which ends the second. The first and third are open. Each comparison prevents a wrong answer: the first notices a template that changes again, and the others a reversed
change (bug-typescript-reversed-change.md, bug-typescript-deferred-comparison.md). Deeply freezing the prices or the catalog avoids their cost.

Two attempts were undone, because an independent tester (a model) got wrong answers from each. The times are the client's CPU time on three nodes,
in three runs of each at a load average of about 150 on 32 cores.

| Attempt | Before | With it | Wrong answer |
|---|---|---|---|
| First program: do not compare a large template if each `evolve` names only its own variables | 6.1 to 6.2 s | 1.2 to 1.3 s | `decide` can name the template too. After `state.seats = LAYOUT`, its change stayed, and showed in later decisions |
| Third program, on 100 items: compare the small objects that `decide` has changed in each decision, and defer the rest | 5.7 to 6.4 s | 0.4 to 0.5 s | One decision changed a second array, and a later one reversed that. 45 of 100 decisions saw the change; none does in 76334a0 |

**Test.** Expected failures in `clients/typescript/test/shared_objects.test.ts`: "a task does not visit a large initial object of which states have copies"
and "a decide that changes an initial array that evolve replaces ...". "a fold does not visit an unchanged initial array for each event" passes. They count visits, not time.
"a change by decide to a large initial array ..." and "after decide has changed an initial array ..." fail with the attempts.
