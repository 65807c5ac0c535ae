# A Go fold can modify shared memory without an error (open)

**Found by** an independent tester (a model), clients.

**How it shows.** A fold's first event gives the state a slice of its own. A later one assigns a package-level map, which further events change in place.
Another show then sold 40 of its 10 seats, and no command failed with the documented `invalid_argument`. The fold is not pure, and a plain loop over the events is wrong in the same way.

**Cause.** The check watches one spare state per fold: the first that has a reference. It does not see memory that a later event, or another item, brings in.

**No check is exact.** Go does not tell whether a call has allocated a map, or what that held before the call. A fold that takes a shared map and sets an entry in the same call
returns the same state as a pure fold whose shared map always had that entry. Only the first must fail.
A spare state per event type would find the reported case, but is a further sample, and costs a copy of a state and its scan after each batch. It was not built.

**Test.** `TestFoldThatModifiesSharedMemoryOfALaterEventFails` in `client/decide`, as an expected failure.
