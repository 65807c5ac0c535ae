# Deleting the templates of TypeScript states broke valid programs

**Found by:** an independent tester (a model), reviewing the third fix of TypeScript states.

**Symptom.** The tester's programs on three nodes, one run of each client at a load average of 40 to 150 on 32 cores:

| Program | 76334a0 | Second fix | Third fix | Now |
|---|---|---|---|---|
| An archive of arrays across resets to `{ ...INITIAL }` | Right | Wrong | Wrong | Right |
| A reset after 1,500 events | Right | Right | Wrong, then refused | Right |
| 5,000 resets that keep a `Map`, CPU time | 0.3 s | 2.1 s | 3.5 s | 0.2 s |
| 1,000 sales on 20,000 initial seat objects | 0.4 s | Over 15 s | Over 15 s | 0.6 s |
| The same on seats that `evolve` creates | 0.6 s | Over 15 s | Over 15 s | 0.5 s |
| 1,000 items with a frozen layout of 20,000 | 0.3 s | Over 15 s | Over 15 s | 0.3 s |
| `decide` uses Immer, which freezes initial seats | Right | Right in one of two programs | Refused | Right |
| A large state takes, changes and drops another item's layout | Over 15 s | Right | Wrong | Right |
| `decide` memoizes by an array that the caller refills | Right | Wrong | Wrong | Right |

**Cause.** All three fixes replaced the release's templates and views by scans of whole states. The third shared each object of `initialState` until an
item wrote to it, so each reset and each first sale of a seat cost the size of the state, and a batch could hide the write.

**Fix.** The three fixes are undone: `constants.ts`, `view.ts` and the twin of a resident state are the release's again. On top of them:

- A family of objects is copied together only if it has over 32 members (bug-typescript-constant-identity.md).
- The shared objects that `decide` receives are compared, without a bound (bug-typescript-shared-object-changes.md).
- A decision on views is checked on real objects (bug-typescript-state-views.md).
- A small state is encoded after each event, so a layout is found before the next event changes it.
- The application's changes to a module-level object are accepted before each task.
- If a template changes again, templates are also copied when `evolve` assigns them to a field, and the constants are compared after each step. The release
  dropped all states and halved the task, so a large state was folded again without end.
- An initial object that `decide` has frozen becomes a template if `evolve` has changed others of its family, and throws a `TypeError`.
- An object whose contents differ from those in an earlier command is no constant, so the rules get only its copy.
- The estimate of a state's memory skips the holes of an array. With IDs up to 1e8 as indexes, 36 decisions took over 50 s; now 0.5 s of CPU time, and 17.5 s in the release.

A second independent tester (a model) found two regressions of this version. An array that used to be copied with a large sibling stayed shared, so a push and a
pop within one task showed twice, and in other items. The siblings of templates are now compared after each fold, at the cost of their size. An object without
such a sibling still has that gap (bug-typescript-reversed-change.md). And one write by `decide` made every later decision
compare a whole catalog; that now ends when there is a new template. The last two tests of the file below show them.

**Test.** `clients/typescript/test/templates.test.ts` has one test for each row, except the seats that `evolve` creates, and one for the holes.

**Cost.** Three bugs of the release that the third fix had closed are open again, each with expected failures in `states.test.ts` or `programs.ts`:

| Bug | Why it stays |
|---|---|
| An unchanged member of a family of over 32 loses its identity | bug-typescript-constant-identity.md |
| `evolve` changes a large layout, or one in a resident state, unnoticed | bug-typescript-unseen-layout-change.md |
| `evolve` fills a small table within a state by name, which is undone | Fixed since: bug-typescript-erased-tables.md |

The second tester found more regressions, of which some are open: bug-typescript-reversed-change.md, bug-typescript-frozen-constant.md, bug-typescript-comparison-cost.md,
and the last case of bug-typescript-unseen-layout-change.md.

Cold folds of 100,000 events into a small object took 1.7 s of CPU time, and 1.2 s in the release.
A reviewer (a model) measured the wall time in three runs each: 1.0 s against 0.4, and 1.7 to 1.9 s against 0.3 with 25 small objects in `initialState`.
