# Concurrent large appends of many Go clients exceed a node's memory

**Found by** an independent tester (a model). **Not fixed**, and no fix was attempted.

**Symptom.** 1,500 connected Go clients each sent one append of 1 MB at once to a node of 512 MiB. With 1,000 clients the peak was 484 MiB.

| Build | Peak, MiB |
|---|---|
| The sixth release | 1,032, 1,392 |
| 6b90a5bf, which charged every large message to the pool of streams | 747, 795 |
| 7ac2a183, which [charges only those that wait](bug-subscriptions-lock-out-writers.md) | 921, 1,035, 1,241, 1,256 |

**Cause.** A stream costs 40 KiB of credit, but has a window of 1 MiB, which gRPC fills whether or not the handler reads. A later charge bounds nothing: its refusal ends the stream, and the client sends the bytes again.

**Options.** Charging the window at the start would admit 25 times fewer clients. A small window that grows with credit is exact, but gRPC's server has one size for all streams.

**Test.** `TestKnownBugWindowsOfAdmittedStreamsExceedTheMemorySetting`.
