# A worker folded events twice into an item that a command named twice

**Found by:** independent tester (a model), TypeScript client and workers.

**How it showed.** A worker that was written from the documentation sold 70 of 10 seats.

**Cause.** The step had `"slots": [0, 0]`, which the protocol did not mention, and the worker folded the new events "into each slot that they match".

**Fix.** Refusing unequal states for one slot is not exact: a worker that encodes after all folds, or keeps resident states, returns equal ones. So each repetition gets a slot of its own, in a task of its own, with a copy of a resident state. A worker that handles repeated slots registers `acceptsRepeatedSlots`, and gets them as before.

A reviewing tester (a model) then took a node to 3.7 GiB with 1,024 repetitions of a state of 900 KB. The separate slots of a command are now bounded, with an error that names the field (`TestRepetitionsOfAnItemAreBounded`).

**Test.** `TestWorkerFoldsOnceIntoAnItemThatACommandRepeats`, with encoded and with resident states.

**Cost.** Without that field, a command with a repeated item takes a round trip of its own, and one more per repetition of a resident state. Not measured.
