# Audit of the tests that went with the old write path

**Problem.** `a236290e` deleted the packages `replica`, `gateway` and `index`. 276 test names from before that commit no longer exist. Nobody had checked that each fault still has a test.

**Method.** A model that had written neither path listed those names, and sought a successor for each fault test. It compared the bodies of about 50 whose successor was in doubt.
The others are matched by their names and by the packages' comments, which does not prove that they are as strict. Names omit `Test`. Successors are in `blockstore` unless a package is named.

## Faults that had no test

| Deleted | Written again | Result |
|---|---|---|
| `FullDiskIsSweptBeforeTheNodeHasCaughtUp` | `KnownBugFullDiskIsNotSweptBeforeTheNodeHasCaughtUp` | Fails: [the bug has returned](bug-full-disk-awaits-its-own-catch-up.md) |
| `SegmentThatIsPutBackAfterAFullDiskIsUsedAfterARestart`, `SegmentThatIsPutBackBehindARunningSearchIsUsed` | `TruncatedSegmentThatIsPutBackAfterAFullDiskIsUsed`, and the same name | Pass. A random test beside them found [two bugs](bug-returned-segment-is-foreign.md) |
| `OnlyCopyOfAnUnappliedRecordSurvivesAFailedRead` | `OnlyCopyOfAnUnappliedBlockSurvivesFailedReads` | Passes |
| `OnlyCopySurvivesAStartThatCouldNotReadIt` | The same name | Passes |
| `FailedReadsOnAllReplicasAreNotDamage`, with seven errors and a learner | `FailedReadsOnAllReplicasAreNoDamage` | Passes. EIO may start a repair of the log, which discards nothing |
| `IndexIsOpenedAndRemovedOnceFileDescriptorsReturn` | `IndexIsRemovedAndCreatedOnceFileDescriptorsReturn` | Passes |
| `RebuildIsRepeatedOnceFileDescriptorsReturn`, `FailingFlushDoesNotPauseTheOtherFlushesOfAReplay` | `RebuildOfTheIndexContinuesOnceFileDescriptorsReturn` | Passes. Weaker by design: the partitions share one budget, so failing flushes of one stop the others |
| `NodeIsNotHealthyBetweenTwoAttemptsOfAnUnreadableFile` | `NodeIsNotReadyBetweenTwoAttemptsOfAnUnreadableFile` | Passes, without the checkpoint, which a running node now writes again |
| `FailedLookupOfOneSegmentHidesNoOther` | `FailedStatOfOneSegmentHidesNoMissingOne` | Passes |
| `CopySkipsNothingWhenSourcesAreDamaged` | `CopySkipsNothingIfEachPeerHasOtherDamage` | Passes |
| `LongLookupsOfARetiredPartitionAreAnswered`, `RetiredPartitionKeepsItsIndexUntilItsTaskEnds` | `ReadsOfAPartitionThatLeavesGetRightAnswersOrRefusals` | Passes |
| `RestartBelowTheStoredSpansNamesTheEarliestOne` | `RestartBelowTheStoredLeaderStillNamesIt` | Passes. It also loses that history, and requires the stop |
| `LargeScansRunWithinTheirShareOfMemory` | `RunningReadsFitTheirShareOfMemory` | Passes. It bounds a count; `endtoend.LookupsOfALargeAppendStayWithinTheMemory` measures the bytes |
| `ParseOfARecordIsKeptUntilAllPartitionsHaveAppliedIt`, `RecordParsedByAnotherPartitionGivesTheSameIndex` | `DecodedBlockIsKeptUntilAllGroupsHaveAppliedIt` | Passes. The prepared table has replaced the parse cache |
| `FuzzOpenRecord` | `protocol.FuzzDecodeRowHeader`, beside `format.FuzzColumns` and `protocol.FuzzDecodeEvent` | 700,000 inputs pass |

## Faults that had a successor

| Deleted | Successors |
|---|---|
| `replica/address_test.go` | `FilesFromBeforeARollbackLocateNoOtherEvents`, `RunRefusesAnotherBlockWithAsManyRows` |
| `replica/budget_test.go` | `CopyPausesForBusyPeersButOvertakesTheHead`, `MergeWithoutSpaceStopsNeitherFlushesNorAppends`, `entryindex.BusyIndexDefersAndPacesMerges` |
| `replica/comparison_test.go` | `MismatchOfTwoReplicasAwaitsTheThirdAcrossRestarts`, `TwoReplicasWithTheSameLostCommitServeNothingAndCanBeReplaced`, `UpgradeWithoutLostCommitsNeedsNoDrainedReplica` |
| `replica/copy_test.go` | `CatchUpTransfersEachBlockOnceInBoundedReplies`, `NodeWithAGapInAllPartitionsLogsNoBlocks`, `PartitionThatNoPeerSuppliesStopsNoOther`, `CopyRequestsAheadOnlyWithinItsShareOfMemory` |
| `replica/slow_link_test.go`, `saturated_peer_test.go` | `CopyOverASlowLinkAcceptsLateRepliesAndRepeatsFew`, `LargeAppendsCrossASlowLinkAtItsRate`, `simulation.CopyBetweenBusyNodesOvertakesTheLoad` |
| `replica/damage_test.go` | `ScrubRepairsDifferentDamageOfOneSpanOnEveryReplica`, `ReadFindsDamageBeforeTheScrubAndItsRepairNeedsNoNewIndex`, `DamagedIndexIsRebuiltFromTheLogUnderLoad`, `AuditStepEndsAtItsBudget` |
| `replica/disk_errors_test.go`, `unreadable_block_test.go` | `FailedReadAtTheStartStopsTheNodeAndRemovesNothing`, `IndexThatIsDamagedAtStartIsRebuiltWithoutAPeer`, `LackOfFileDescriptorsIsReportedAndIsNoDamage`, `StartOutlastsABriefOutageOfTheDevice`, `NodeRepairsEachFaultOfEachFile` |
| `replica/divergence_test.go`, `earlier_history_test.go` | `RestartedNodeNamesTheLeaderOfItsAppliedPosition`, `NodeThatReturnsAfterTheHeadPassedItsLostCommitsServesNothing`, `MessagesFromAnEarlierHistoryAreIgnored` |
| `replica/reserve_test.go`, `exhausted_reserve_test.go`, `resource_faults_test.go` | `ReplicasWithoutAnySpaceServeTheBlocksThatEachMissed`, `NodeWithoutInodesRefusesBlocksAndServesWhatItAcknowledged`, `DeletedIndexDirectoryIsRebuilt` |
| `replica/feed_test.go`, `feed_source_test.go`, `node_state_test.go` | `FeedLeavesASilentVoterAndReturns`, `LookupWaitsForItsPositionUntilTheTimeout`, `StalledPartitionKeepsTheBlocksThatItHasAcknowledged`, `PeersThatAreMarkedDownAreAskedIfNoOtherRemains` |
| `replica/file_faults_test.go` | `NodeRepairsEachFaultOfEachFile`, `SingleNodeReportsEachFaultAndUsesTheFileThatIsPutBack`, `DeletedActiveSegmentIsRestoredWithAndWithoutAppends`, `NodeWithoutItsDirectoryAcknowledgesNothing`, `RunningNodeWritesALostCheckpointAgain` |
| `replica/incomplete_segments_test.go`, `lost_segments_test.go`, `suspect_segments_test.go` | `LostAndReturnedSegmentsDoNotWaitForTheScrub`, `PreparedBlockThatAWriteHasCutOffIsRepairedOnceItCommits`, `conversion.SegmentThatWasAlreadyMissingIsDamage` |
| `replica/returned_segments_test.go`, `log_search_test.go`, `restart_test.go` | `UnflushedSegmentThatIsPutBackIsUsedWithoutARestart`, `SegmentTruncatedBeyondTheCheckpointIsNotCompacted`, `SingleNodeFindsTheBlocksOfAGapThatItsReplayHasNotKept`, `recordlog.WritesThatEndAroundBlockBoundariesAreReplayed` |
| `replica/prepare_test.go`, `large_records_test.go` | `FailedFsyncStopsTheNodeWithoutAnAcknowledgment`, `NoBlockCommitsBeforeAMajorityHasSyncedIt`, `FullDiskRefusesBlocksAndResumes`, `RowIsInDoubtUntilItsFenceAndIsNotLoggedAfterIt`, `BlocksAreRefusedAtEachLimit`, `PreparedTagsBoundTheLargeBlocksOfEachGateway` |
| `replica/recovery_test.go` | `CommitsSurvivePowerLossesInsideWrites`, `NodeWithAnOldOrEmptyDiskCatchesUpBeforeItCounts`, `BlockInDoubtSurvivesCheckpointsAndRewrites`, `RunningNodeStopsWhenTheHeadIsBelowItsCommits`, `simulation.IncompleteReplicasRepairEachOtherAfterTotalPowerLoss` |
| `replica/reply_test.go`, `schedule_test.go`, `long_lookups_test.go` | `ResultsWaitForTheAcknowledgmentButNotForAStalledDisk`, `LongTasksWaitBehindSmallerOnesAndDelayNoOtherClass` |
| `replica/space_test.go`, `sweep_test.go`, `split_test.go` | `SpaceOfACanceledCopyAndOfMovedPartitionsIsFreed`, `RandomMovesAndPowerLossesLoseNothing`, `simulation.KeyEntryAnswersWithoutThePartitionOfTheEvents` |
| `gateway/append_test.go`, `epoch_test.go`, `layout_test.go`, `contention_test.go` | In `lane`: `VerdictsReachTheOtherRowsOfABatchAfterOneHasTimedOut`, `AcknowledgmentOfARestartedReplicaDoesNotCommit`, `RowsOfAnExpiredLeaseAreStoredUnderTheNext`, `AcknowledgedKeyDoesNotCountForAMovedTagPartition`, `KnownConflictIsNotWrittenButItsKeyIsChecked` |
| `gateway/forward_test.go`, `simulation/forward_test.go` | Routers have replaced forwarders: `simulation.FailedRouterCostsOnlyAShortDelay`, `lane.ReplicaThatStallsIsNoRouter` |
| `index/fault_test.go`, `content_hash_test.go` | In `entryindex`: `FlippedBitsAreErrorsAndNeverWrongAnswers`, `FailedOperationsAreRepeatedWithoutLoss`, `MissingTruncatedAndForeignFilesGiveNoWrongAnswers`, `FilesOfAnotherOwnerAreDamage`, `NewerVersionFailsOpenAndIsNoDamage` |

**No successor by design.** No code writes patches, maps index files, caches a type's fingerprint in a pooled parser, or gives each node an address range.
`PartitionWhoseFlushFailsDoesNotHoldUpTheOthers` no longer holds, as `NodeWhoseFlushesFailStopsFetchingMissingBlocks` states. The growth of memtables, in `index/backlog_test.go`, is not part of this audit.

## The simulator's counters of damage

| Required before | Afterwards | Now |
|---|---|---|
| A damaged checkpoint, in 400 seeds | In 5,000: it had become one file among many | In 400. A fifth of the flips select it |
| A damaged index at a start, and damage in the replay, in 5,000 | Not required | Two counters for the start of a damaged node, in 5,000 |
| A damaged record that is not applied yet, in 50,000 | Not required | No such branch: a block is applied from its decoded columns |
| The end of a sweep, in 5,000 | Not required | Not restored, since no probe marks it. `SpaceOfPartitionsThatHaveLeftIsReclaimedWithoutAppends` has it |

No seed had ever removed or truncated a file. Half of the faults that flip bits now do one of those too, and the three probes for such files are required.

**The simulator cannot find `39932d44` or `6450be2b`.** Both need a damaged only replica, and its audit needs every replica to be repaired, so it damages only clusters of three or more.
`PurgesOfADamagedOnlyReplicaLoseNothingThatItsFileRestores` covers that instead. Without one of the three guards of those commits, it fails in 5, 10 and over 80 of 480 seeds.

## Campaigns

About 92,000 seeds ran on four commits, 65,000 of them with the new faults. Three failed: one with [damaged tag lists](bug-damaged-tag-lists-stop-copies.md), and two with a [hidden failure of an fsync](bug-transient-error-hides-failed-sync.md).
None lost data or gave a wrong answer. No seed reached `segment_returned` or `index_hole`, which need a file that is put back or an only replica.

The block store's own random tests ran with `-seed-count 80`, and one case failed: `TestNodeRepairsEachFaultOfEachFile/first_segment_unreadable_7`.
With both peers cut off, the node refuses reads, because [a scan misses intact entries behind damage](bug-scan-misses-entries-behind-damage.md). That case passes now.

## Review

A second model compared the three weaker successors with the deleted tests.

| Difference | Verdict | Now required |
|---|---|---|
| One budget for flushes | It bounds the memory, but costs isolation: lasting failures of one partition's flushes stop the node's other partitions | Within the budget the others flush: `PartitionWhoseFlushesFailStopsNoOtherFlushWithinTheBudget` |
| An unreadable checkpoint | Justified: it is derived data. No test had EIO there on a running node | One rewrite, by a node that stays ready: `CheckpointThatTheDeviceCannotReadIsWrittenAgainByAReadyNode` |
| A repair after EIO | Justified: it only appends. But the test had dropped its other checks for damage too | Those checks, the end of each repair, and a restart without peers |

It also compared 15 pairs that were matched by name. Five had lost an assertion, which is restored and passes: the fence of an expired lease, a delayed `HeadReply`, failed reads at a start, the refusal on a full disk, and the advice about inodes.
Four more are narrower and were left: `CatchUpTransfersEachBlockOnceInBoundedReplies` has one scenario of five, `FlippedBitsAreErrorsAndNeverWrongAnswers` samples the bytes, `LookupWaitsForItsPositionUntilTheTimeout` has no lookup that succeeds,
and `NodeWithAnOldOrEmptyDiskCatchesUpBeforeItCounts` keeps the peers running.
