# The read-only view of a state made valid rules throw

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** A rule that turns exceptions into refusals refused 17 of 30 free seats, if its state was frozen or passed to `structuredClone`.

**Cause.** `decide` got a proxy. It violated the invariants of a frozen target, and built-in functions refuse any proxy, without a trap that could
notice it.

**Fix.** The views are deleted, since no proxy can be exact. `decide` gets the real objects, and its changes are found by comparison and undone. An
application that declares `trustsDecide` skips the comparison. The comparison covers contents, symbols, prototypes and freezing, but not the
attributes of an existing property, or a non-enumerable property added to an array.

**Test.** `clients/typescript/test/states.test.ts`: "decide gets real objects of a large state, and none of its changes stays". "decisions without
events do not copy a large initial state" in `resident.test.ts` used to filter proxies out; it now requires `initialState` itself in every call.

**Cost.** A decision costs the size of its states. CPU time of the rules per decision in µs, without a gateway, one run each at a load average of
about 60 on 32 cores:

| State | Before | Now | With `trustsDecide` |
|---|--:|--:|--:|
| A number | 7 | 12 | 9 |
| An object with three fields | 10 | 22 | 10 |
| A `Set` of 80,000 numbers | 26 | 900 | 17 |
| A `Map` of 80,000 strings | 17 | 2,900 | 18 |
| An array of 80,000 objects | 6 | 197,000 | 23 |

The benchmark with 80,000 seats and `trustsPeers` alone was overloaded at 200 commands/s, and ended with `outcome_unknown`; that was before the `Map`
went from 4,900 to 2,900 µs. With `trustsDecide` it kept up with 5,000/s. The full rate was not measured.
