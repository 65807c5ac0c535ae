# A test counted the second fold of a history only on a slow machine

**Found by** a model, which repeated the TypeScript suite under load.

**Symptom.** "with trustsDecide, a decision on a large state costs only its events" failed 16 of 48 runs with eight copies on two cores. It counted 5,001 to 6,001 folded events, and allowed 5,000. At 0b4a788c, 6 of 32 runs failed.

**Cause.** The test. A gateway keeps a working and a committed state of an item (`internal/decide/state.go`). The worker folds the history into the committed one when that first gets events. That happens after the first commit, but the command's answer does not wait for it.
The test reset its count at that answer. In 48 instrumented runs no worker created more than two states and no command was repeated; the runs that failed created the second state after the reset.

**Fix.** The count includes the first decision, and allows each event two folds instead of five. A repeated execution may cost one further state. Waiting for the second state is no option, since a worker builds none if the first fold took over 500 ms.

**Test.** It passes 48 of 48 runs under the same load. Without `trustsDecide` it fails with 9,019,002 folded events.

**Second cause.** With two suites on two busy cores it still failed, with up to 17,793 events and no repeated execution. A stalled worker loses its session, and with it all states. So the bound is now two states per session. With 24 clusters on one core, 10 of 12 runs opened 2 to 5 sessions, and all 12 passed.

**Wrong guess.** That a failed append or an eviction had lost the state in the first case.

**Cost.** None.
