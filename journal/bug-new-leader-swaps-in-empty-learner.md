# A new leader swapped in a learner without data

**Found by:** an independent tester (a model).

**Symptom.** The leader restarted on an empty directory while a new node was copying. In 4 of 10 clusters, about 12 of 64 partitions lost their quorum until a copy had finished. Nothing was lost.

**Cause.** A learner must reach the highest position that a replica has reported. A new leader has no reports, and the first could be that of the emptied replica.

**Fix.** A replica's report counts only once it has reached the position of its registration. A swap needs a majority of those, or one of them and a report from every running replica, so that a partition with two lost replicas is still repaired.

**Test.** `TestNewLeaderSwapsInNoLearnerOnTheReportOfAReplicaThatIsBehind`, for an emptied replica and for one that only lags.

**The first fix caused another outage**, which a second tester found: replicas that restart on full disks never reach that position, so they could not be replaced. It now suffices that the learner has reached it
(`TestLearnerReplacesReplicasThatHaveRestartedOnAFullDisk`).
