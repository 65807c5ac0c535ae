# An append that timed out in an unsent batch ended its node

**Found by** a developer (a model), in one of 3,000 simulation seeds. No release had it.

**How it showed.** A gateway resumed after a pause, and panicked with a nil pointer.

**Cause.** Since 38c6164, encoding the commit request of an append without a key read its call. A timeout releases the call, but leaves the append in its batch.

**Fix.** The encoding takes the chain from the commit request, as the sequencer does. It reads nothing else of the call.

**Test.** `gateway.TestBatchIsSentAfterOneOfItsAppendsHasTimedOut`. The seed passes.

**Cost.** None.
