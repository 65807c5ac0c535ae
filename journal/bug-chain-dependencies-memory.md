# Long dependency lists of chain members were not charged

**Found by:** independent tester (a model), requests.

**How it showed.** 450 members that each listed one member 65,536 times took a node of 256 MiB to 292 to 474, and delayed another client by 1 to 2 s.

**Cause.** `DependsOn` counted neither for credit nor for the size of a commit batch, and the gateway kept repetitions.

**Fix.** Each element costs 32 bytes of credit, and each distinct unfinished one counts in its batch. Repetitions are removed.

**Test.** `TestDependenciesOfChainMembersNeedCredit`. The first case now peaks at 96 MiB, with a maximum latency of 31 ms.

**Cost.** A sort for a member with several dependencies; not measured.
