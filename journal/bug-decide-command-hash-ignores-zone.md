# Another command passed as a repetition

**Found by** an independent tester (a model), from the code; confirmed by the developers.

**How it showed.** A key was repeated with the same instant in another zone, or with an empty slice for a nil one. The events differed, but the call returned the first result without an error.

**Cause.** The command hash took a time as its instant, and an empty slice or map as nil.

**Fix.** The hash includes the offset and location of a time outside UTC, and tells empty from nil. Two such commands are now compared by their events, as any others are. All other hashes are unchanged.

**Test.** `TestCommandsThatDifferInRepresentationAreCompared` in `client/decide`.

**Cost.** A key that an earlier release committed for such a command is replayed when it is repeated. If the events have changed since, it gets `idempotency_key_reused`, with `Committed` and the stored result.
