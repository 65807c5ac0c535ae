# Writes by Decide to a state went unnoticed

The scans of this entry were later [replaced by copies](go-states.md).

**Found by** the developers ([in-place-states.md](in-place-states.md)).

**How it showed.** In a burst on a map of 2,000 seats, one `Decide` added an entry that the fold of the next event deleted. The decision between them counted it, and committed.
A `Decide` that incremented a counter behind a mutex, a closure or a channel changed every later answer.

**Cause.** A large state was compared with a reference copy only once per batch. The scan of a small one skipped what it could not read, and took that for unchanged.

**Fix.** Every run scans its states before and after `Decide`, whatever their size, and the reference copies are deleted. Go has no write barrier for a program to use, and a write can be undone by the next run, so no cheaper check is exact.
A state with memory that cannot be scanned is discarded after each run. Functions without captured variables, package-level objects and the internal fields of protobuf messages are no such memory.
Nor is a struct whose mutexes the scan can take. At first it was: an independent tester (a model) measured 258 of 8,000 commits for a counter with a mutex and 20,000 events.
A batch that scans ends after 50 ms, so that locks are still served.

**Tests.** `TestOverwrittenWriteToLargeMapAffectsNoAnswer`, `TestWriteToUnscannedMemoryAffectsNoAnswer` and `TestStateWithAMutexIsScannedUnderItsLock` in `client/decide`.

**Cost.** High for large states, unless the application sets `TrustsDecide`, which is unchanged. `BenchmarkSeatMap`, 80,000 seats, one run each on a busy machine: 28 µs per decision before, 17 ms now.
States of up to about 60 map entries were already scanned per run. That tester offered 1,000 commands/s to a map of 40,000 seats, and got 1,318 commits and 699 timeouts in place of 8,000 commits.
A state that cannot be scanned costs a read of its item's history per decision. Both cases log a warning that names the option.
