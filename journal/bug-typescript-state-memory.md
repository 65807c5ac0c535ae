# Idle TypeScript states exceeded maxStateBytes

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** A worker with `maxStateBytes` of 32 MiB ran out of a heap of 256 MiB.

**Cause.** A state was measured again only after a number of events that assumed small ones.

**Fix.** A changed state is measured a second after its first change, which is before it can count as idle.

**Test.** `clients/typescript/test/eviction.test.ts`: "an idle state that has grown beyond maxStateBytes is dropped".

**Cost.** One traversal per changed state and second; not measured. The estimates now include the snapshots, so fewer states fit.
