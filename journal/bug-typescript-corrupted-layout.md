# TypeScript: wrong answers from a changed layout where the release refused

- **Found by:** a developer (a model), comparing generated programs with 76334a0. All three cases showed on three nodes.

| Symptom | 76334a0 | Cause | Fix |
|---|---|---|---|
| A state is large only within its first step. It later takes a layout and sells a seat. The sale counts twice, also in other items | Refused | The state stayed resident and counted as large, so it was not scanned | A state with a short encoding at the end of its first step is not resident, as in the release. The answers are right |
| The first step of a large state changes a layout, and is refused. A small state then takes the layout and sells a seat, and has the other item's sales | Refused | The changed layout became the template | A scan that finds an object which such a step has changed fails the command, until a restart |
| The first step of a state of over 8,192 values takes a layout, and increments a count in it. No command fails | The same | Such a state has no encoding to compare | Its snapshots precede the twin's fold, and are compared |

- **Test:** "a state that was large only within its first batch ..." and "no small state gets a layout that the first batch ...".
- **Cost:** an item that only reads the changed object is refused too. The snapshots were taken before this fix as well.
- **Still open:** a later step of a large state, a write that the twin's fold repeats without a further change, and a layout that leaves the state within its step; see bug-typescript-unseen-layout-change.md.
- **Measured:** of 30,000 generated programs with layouts, without a cluster, 41 gave a wrong answer and none at 76334a0. With the fixes, 5 do, and none got worse. Another 643 are wrong both at 76334a0 and now.
