# The benchmark reported its own memory as a client's

**Found by** a developer (a model), in a comparison with the sixth release.

**Symptom.** One of six runs reported a peak of 1,315 MiB per client process. The other `decide` runs had about 180.

**Cause.** On Linux, `ru_maxrss` survives `exec`, so a client inherits the peak of the merging process. The test shows that. The figure is 35 MiB above that process's ballast, which the runtime probably had to zero in that run.

**Fix.** On Linux, a client reports `VmHWM`, which belongs to its own address space.

**Test.** `TestPeakMemoryOmitsThatOfTheParent`.
