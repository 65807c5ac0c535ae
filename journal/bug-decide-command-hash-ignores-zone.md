# Another command passed as a repetition

**Found by** an independent tester (a model), from the code; confirmed by the developers.

**How it showed.** A key was repeated with the same instant in another zone, or with an empty slice for a nil one. The events differed, but the call returned the first result without an error.

**Cause.** The command hash took a time as its instant, and an empty slice or map as nil.

**Fix.** An exact hash includes the offset and location of a time outside UTC, and tells empty from nil. Two such commands are now compared by their events, as any others are.

The first version simply changed the hash of those values. An independent tester (a model) found that a key of the last release then got `idempotency_key_reused` after a deploy with other events.
So a command type with times, slices, maps or interfaces stores its exact hash under another seed, and a receipt with the earlier hash still counts as the same command. Other types keep their hash.

The hash also read a struct behind a pointer without its mutex, which ends the process if another goroutine writes to a map in it. It now takes the mutex, or treats the command as unlike any other.

**Tests.** `TestCommandsThatDifferInRepresentationAreCompared`, `TestReceiptOfAnEarlierReleaseIdentifiesItsCommand` and `TestMemoryBehindAHeldMutexIsNotRead` in `client/decide`.

**Cost.** A process of an earlier release does not know the exact hash. During a rolling deploy or after a rollback it replays such a key, and answers `idempotency_key_reused`, with `Committed`, if its events differ.
