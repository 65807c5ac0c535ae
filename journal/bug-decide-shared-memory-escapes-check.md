# A Go fold can modify shared memory without an error

**Outcome.** The check and its tests were deleted. Such a fold is outside [the contract](go-states.md), and `CheckRules` finds it.
`TestKnownBugImpureRuleChangesTheStateOfAnotherItem` shows the effect, in place of the tests that are named below.

**Found by** an independent tester (a model), clients.

**How it shows.** A fold's first event gives the state a slice of its own. A later one assigns a package-level map, which further events change in place.
Another show then sold 40 of its 10 seats, and no command failed with the documented `invalid_argument`. The fold is not pure, and a plain loop over the events is wrong in the same way.

**Cause.** The check watches one spare state per fold: the first that has a reference. It does not see memory that a later event, or another item, brings in.

**No check is exact.** Go does not tell what a map held before a call. A fold that takes a shared map and sets an entry in the same call
returns the same state as a pure fold whose shared map always had that entry. Only the first must fail.

**Two further checks were built and dropped.** Both apply an event also to an exact copy of its state, so the fold gets only the order of a log. They keep that result as a further spare state, and compare it after each batch.
The first keeps one per event type. The second copies for every event, and keeps a copy whose address ranges overlap those of the real state at a new address.

Sequential commands with `TrustsDecide` on an in-process store, one run each on a busy host. In the first three rows, the second event takes the shared memory.

| Program | Without a check | A spare state per type | Overlapping ranges |
|---|---|---|---|
| The fold modifies a shared map; failed commands of 10 | 0 | 8 | 8 |
| A pure fold points to an object whose `int64` the application increments between commands; failed commands of 1,000 | 0 | 998 | 998 |
| A pure fold takes a read-only map of 80,000 entries; 500 commands | 1.9 s | 28 s | 69 s |
| The first decision on 8,000 events, each of which adds to the state's own map | 61 ms | 50 ms | 15 s |
| The test below, whose events have one type | Not detected | Not detected | Detected |

A changed checksum does not tell who has written, so each further watched object fails valid programs. Fewer copies would help only the fourth row.

**A fix without a check was built and undone.** It copied the state after every event, so that a later event never changes what an earlier one took. The layout of the test then stayed unchanged.
But the first decision on a map of seats, which the manual recommends, took 5.6 s instead of 28 ms for 8,000 events. For 80,000 it had no answer after 60 s, instead of one after 0.3 s (one run each, on a busy host).

**Test.** `TestFoldThatModifiesSharedMemoryOfALaterEventFails` in `client/decide`, as an expected failure.

## An object with a mutex

The check omits such an object, because other goroutines may [hold its mutex](bug-decide-held-mutex-fails-fold.md) and write to it. Two fixes were built and undone.
Both kept a checksum per object, and compared it only if both scans had read that object under its mutex. Both failed a fold that modifies such an object.
But they also failed a pure fold whose state points to an object with a counter, which another goroutine increments under the mutex every millisecond.
That program gets 1,000 right answers of 1,000, at `76334a0` and now.

| The checksums are compared | Failed commands of 1,000, three runs |
|---|---|
| After each batch, with those of the first state | 999 in each |
| Before and after each call of the fold | 720, 893 and 963 |

Go does not tell which goroutine has written. Holding the mutex during the call would exclude the others, but deadlocks a fold that takes it to read.

**Test.** `TestFoldThatModifiesASharedObjectWithAMutexFails` in `client/decide`, as an expected failure.
