# A standby copied slowly from a source of the previous release

**Found by** an independent tester (a model).

**Symptom.** With `--memory 512MiB`, 100 MB over a round trip of 80 ms took 9.1 to 9.4 s.

**Cause.** Such a source [announces no page size](bug-standby-exceeds-memory.md), so each request reserved 12 MiB, and only one fitted in the window.

**Fix.** After a small unannounced page, an endpoint's next request reserves 1.5 MiB, and gRPC enforces that as the limit of its message. A larger page is requested again with 12 MiB, which stays until the next small page.
Charging pages only on arrival was rejected, since every request in flight could then bring 12 MiB.

**Test.** `TestUnannouncedPageReservesTheMaximumOnlyIfItIsLarge`. The case above takes 2.0, 2.5 and 2.8 s, and with the released standby 1.9, 2.5 and 1.5 s.
With appends of 8 MiB among small ones on a released source, the standby peaks at 329 of its 512 MiB.

**Cost.** A large page that follows a small one is read once more on such a source.
