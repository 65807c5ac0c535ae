# A module-level array that evolve changed and froze showed in other items

**Found by:** an independent tester (a model), reviewing the fix of bug-typescript-frozen-constant.md.

**Symptom.** One show took an empty module-level array, added a buyer and froze it. Another show then had that buyer. 76334a0 is wrong too.

**Cause.** A frozen object cannot be restored, so states get copies of its snapshot. But the next task took the changed contents for a change by the application,
and replaced that snapshot. The developers found that a state also got the changed original if `evolve` assigned it in place, or to a nested field.

**Fix.** The snapshot stays, and a field of the state gets a copy also after an assignment in place (`constants.ts`). A scan that finds the original deeper in a state
fails the command. Resident states are not scanned; see bug-typescript-unseen-layout-change.md.

**Test.** `clients/typescript/test/shared_objects.test.ts`: "a module-level array that evolve has changed and frozen shows in no other ... state".

**Cost.** Such a handle compares its constants after each step from then on. Not measured.
An independent tester (a model) found that the refusal also hits a program whose items all make the same change, such as `Object.freeze(state.hall.prices.sort())`.
It was right before this fix, and gets `outcome_unknown` in 76334a0.
