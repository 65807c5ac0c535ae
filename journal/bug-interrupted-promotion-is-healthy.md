# Three states of a standby that its status or commands missed

**Found by** an independent tester (a model).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After an interrupted promotion no cluster accepted appends, and both were `healthy` | The source cannot know whether its successor is promoted, and the standby ignored the successor in its polls | A standby whose source has been read-only for 5 s has a problem. That also covers a second standby that still follows a replaced source | `TestInterruptedPromotionIsAProblem` |
| After a forced recovery of a standby, its interrupted promotion could be neither finished nor canceled, and its own standby stopped | Both compared the cluster ID, which a recovery changes | `RestoreState` lists the cluster's former IDs, which follow from the recoveries in its map | `TestRecoveredStandbyKeepsItsOwnStandbyAndEndsItsPromotion` |
| After a restart, a lag above a minute was no problem | The lag counted only once the standby had reached a sample, because an idle source also has an old last event | It also counts if the source's head is ahead | `TestRestartedStandbyReportsItsLag` |

**Wrong guess.** That the list of histories could identify a recovered standby. A cluster that is restored from the standby's backup lists the same ID, and two clusters could then take over.

**Cost.** A standby that copies old events for the first time is `degraded` until it is within a minute.
