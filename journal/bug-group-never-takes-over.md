# A group never takes over from a busy projection without one (open)

**Found by** an independent tester, a model.

**Cause.** The first split copies the position of the latest checkpoint, so its condition fails if the running instance commits within each round trip.

**Why it is open.** A split without that condition cannot carry the position. Released clients would take its older position for the start, and handle events twice.

**Test.** `TestKnownBugGroupTakesOverFromABusyProjectionWithoutAGroup`.
