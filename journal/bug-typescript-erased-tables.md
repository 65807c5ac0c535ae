# A table that the rules filled once was erased

**Found by:** the developers, with the programs of `clients/typescript/test/programs.ts`.

**Symptom.** `evolve` or `decide` filled a module-level table behind a flag, and a state had that table. The entries were removed, and the flag stayed set, so prices were `undefined`.

**Cause.** Each change to a constant counted as a write through a state, which the repeated task would make again on a copy.

**Fix.** After a call has changed constants, `repetition.ts` repeats it on their earlier contents: on the originals, and then on copies. A change that neither run makes again stays.
Other handles with the same object accept it too. If several are not repeated, the lack of one may have prevented the others, so each is tried as the only table.
If none is, all stay and the handle fails its commands with that reason. A change to an initial state between tasks is undone, as before.

**Still open.** A memo that `evolve` fills within a constant is repeatable, so removing its entries loses nothing, but the command gets `decider_failed`.
`(state.seats = LAYOUT)[seat] = true` has the same effect on all objects, and must not stay.
The constant has become a template by then, so `===` fails on it in later commands.
A table is still erased if states already have copies of it, since templates are compared only at the end of a task. It is also erased if the same batch freezes another constant:
that can end the repetition early, so that a write through a state would stay. No fix of these three has been tried.

**Test.** `clients/typescript/test/tables.test.ts`, and "a table in the state that evolve fills once by name" in `programs.ts`. "a memo within a constant of a state ..." and the last three tests of `tables.test.ts` are expected failures.

**Cost.** One more fold of a batch, on a copy of its state, for each call that makes new templates. See also bug-typescript-reversed-change.md.
