# A table that the rules filled once was erased

**Found by:** the developers, with the programs of `clients/typescript/test/programs.ts`.

**Symptom.** `evolve` or `decide` filled a module-level table behind a flag, and a state had that table. The entries were removed, and the flag stayed set, so prices were `undefined`.

**Cause.** Each change to a constant counted as a write through a state, which the repeated task would make again on a copy.

**Fix.** After a call has changed constants, `repetition.ts` repeats it on their earlier contents: on the originals, and then on copies. A change that neither run makes again stays.
Other handles with the same object accept it too. If several are not repeated, the lack of one may have prevented the others, so each is tried as the only table.
If none is, all stay and the handle fails its commands with that reason. A change to an initial state between tasks is undone, as before.

An audit (by a model) then named three cases without an attempt.

| Case | Cause | Fix |
|---|---|---|
| A memo within a constant failed its command, and `===` then failed on the constant | Each repeatable change made a template, although a copy does not stop a write by name | Only an object whose copy the repetition changes becomes a template. Any other repeatable change is undone, and fails its command at once |
| A table was erased if its batch froze another constant | The frozen object can end the repetition early, so its result was ignored | Further repetitions get writable copies of the frozen objects: of all, of those that the call writes, and of each of up to 8. The table stays. If a frozen object may still have caused an exception, the handle fails its commands |
| A table was erased if states had copies of it | Templates were compared only at the end of a task | A template of up to 256 keys and values, outside a family of over 32, is compared after each call. The entries stay, and the handle fails its commands, since the copies lack them |

A call that fills and freezes a table, and then throws, gave states an empty copy. The handle now fails its commands.

**Still open.** A larger template still loses the entries that the rules add once by name. Comparing all templates after each call is exact, and was built and undone,
because seat maps that change cannot be frozen. Wall time of 1,000 concurrent sales on three nodes, one run each at a load average of 40 to 110 on 32 cores:

| Initial seats | Now | With the attempt |
|---|--:|--:|
| A `Map` of 80,000 | 0.5 s | 4.3 s |
| 20,000 objects | 1.9 s | 18.7 s |
| 80,000 objects | 11.9 s | 502 had no answer after 40 s |

The end of a task cannot repeat its calls, since they have changed the resident states. A refusal there would hit `Object.assign(state, INITIAL)`, which works.
A memo still gives `decider_failed`: `(state.seats = LAYOUT)[seat] = true` has the same effect on all objects, and must not stay.

**Test.** `clients/typescript/test/tables.test.ts`, and "a table in the state that evolve fills once by name" in `programs.ts`. "a memo within a constant of a state ..." and "a table of 300 prices stays filled ..." are expected failures.

**Cost.** Two or more further folds of a batch, on copies of its state, for each call that makes new templates. See also bug-typescript-reversed-change.md.
