# Folds that modify their state in place

The two copies remain. The reflective copy and the checks of `Decide` were [replaced](go-states.md).

## Problem

The executor kept one state per append in flight, and trusted folds never to modify one. A fold that updated its map
counted a deposit twice after one conflict, and an account went to −100. A fold that obeyed the rule copied its whole state per event, and a burst kept all copies.

## Options

| Option | Verdict |
|---|---|
| Copy the state before each event | Safe only for copyable states, and costs the state's size per decision. Not built |
| Copy every reference, pointers included | Wrong: rules compare pointers with package-level values, and a closure cannot be copied |
| An occasional copy, and a read from its position after a cut | Adds a long read to each cut. Not built |
| **A working and a committed copy** | Chosen. Each event is folded twice. Trees of maps and slices are copied after a cut; anything else is refolded from the log |

A refold first looked like a reset of the entry to position 0. That breaks the table of narrow items, whose versions are exact at the
route's position only because that never falls. So positions and event counts stay, and a private entry rebuilds only the state.

Values of over 2 KiB are treated like mutable ones, because that bounds their number too.

## Writes by Decide

The reference copies of this section have since been replaced by [a scan per call](bug-decide-unnoticed-writes.md).

Go has no read-only map, so an exact check costs the state's size. The guard hashes a small state's memory before and after each
`Decide`. A finding discards the state. The run still counts, since it saw an exact state, so a false finding costs only time.

Larger states were first scanned within 5% of a core, which missed a write on a rare path. Now a reference copy folds the same events, and the two are compared
once per batch, before any result of it is used. A difference discards the batch. `BenchmarkSeatMap`, 80,000 to 120,000 seats, 2,000 calls in flight, one run each on a busy machine:

| Check | Per batch | Per decision |
|---|--:|--:|
| Sampling (wrong answers), or `TrustsDecide` | 0 | 10 µs |
| `reflect.DeepEqual`, whose lookups miss the cache three times per entry | 75 ms | 123 µs |
| A content hash of each copy, with keys loaded in groups (chosen) | 29 ms | 43 µs, less with more calls in flight |
| Compare the raw groups of two clones of the map | | Not built: it depends on the runtime's private layout |
| Decide again on the committed copy | | Not built: the append has committed by then, and the write would reach that copy too |

**What remains:** a write that another run sees, and that is undone or overwritten before the batch ends. Only a scan per call finds that, at about 100 decisions/s for this map.
A write through a closure is never seen. A fold that starts from a package-level map is found through a state that is never passed to it.

## Numbers

`go test ./client/decide -bench .`, one run each, with an in-process store on a machine that eight other sessions loaded. Times vary twofold there; the memory does not.

| Case | Before | After |
|---|--:|--:|
| Decision on a map of 80,000 seats, 200,000 decisions (a counter: 8.7 to 17 µs) | wrong answers | 9.9 µs |
| Peak heap, 2,000 decisions on a copied slice of 1 MB (before: the batch kept each run's state) | 574 MiB | 106 MiB |
| The same on an array of 1 MB | 1,037 MiB, 2.8 ms each | 181 MiB, 6.1 ms each |
| First decision on 4 million events, with eight ranges read at a time | 6.0 s | 2.4 s |

## Mistakes

An edit dropped the test that a copy is not already in the batch, so an uncopyable state received events twice. The simulator, whose states are now
partly mutable, passed with that bug; the differential test found it. The simulator did find a lost handoff state that became the committed copy.
