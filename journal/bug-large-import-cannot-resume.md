# A large interrupted import could not be resumed

**Found by** an independent tester (a model), operator's tools.

**Symptom.** An import of 40 million lines was interrupted at 96%. Each repetition ended with "no progress for 1m0s", and the cluster stayed offline.

**Cause.** The writer's timeouts ran while it waited for its first batch, and skipping the stored lines took longer than both.

**Fix.** The writer waits for a batch outside any attempt. A stream ends when all is acknowledged and no batch is queued.

**Test.** `TestWriteOutlastsASlowProducer`.

**Cost.** A new stream per batch if parsing is slower than the cluster. Not measured.
