// Package endtoend holds tests that run real node processes, with real sockets
// and fsync, through the public interfaces only.
//
// # Promises and their checks
//
// The history checker (internal/testing/history) runs in tagstore verify, the end-to-end fault tests and the simulation. A test
// without a package name is in this package.
//
//   - Durability. Violations: durability: an acknowledged or observed position is not in the final log. unknown_event: the log
//     has an event that nobody sent. Tests: TestGuaranteesHoldUnderLoad: each node killed, then all; each on an empty disk, on
//     an old copy and with flipped bits.
//   - Atomicity. Violations: atomicity: part of an append is in the log, or a head lies inside one. Tests:
//     TestGatewayCrashAfterPartialPrepareCommitsNothing.
//   - Order. Violations: density, timestamp_order. real_time_order: a call took effect before one that had already ended.
//     Tests: TestHTTPInterface.
//   - Conditions. Violations: condition, with item positions and seen counts. chain: a dependency did not commit first. Tests:
//     TestOneOfTwoConflictingAppendsCommits: the last seat, and write skew.
//   - True conflicts. Violations: false_conflict. Tests: TestHTTPInterface: every query shape.
//   - Limits. Violations: limit. false_refusal: the reported total is within bounds or was never true. Tests:
//     TestHTTPInterface.
//   - Reads and counts. Violations: read: other events, order or content. read_position, count. Tests: TestHTTPInterface, with
//     the largest appends.
//   - Subscriptions. Violations: subscription: a gap, a repetition, a part of an append, or a cursor that moves back.
//     real_time_order: an early caught-up marker. Tests: client.TestAppendsAndSubscriptionSurviveGatewayFailure,
//     client.TestSubscriptionSwitchesToRangesAndBackWithoutGapOrRepetition.
//   - Idempotency. Violations: idempotency: a key or its events committed twice, a committed resend was refused, or a reuse
//     error was false. Tests: TestResendAfterLostReplyReturnsOriginalPositions.
//   - Final refusals. Violations: refused_commit: a call committed although it began before a call whose key was refused.
//     Tests: tagstoretest.TestRefusedAppendStopsOnlyEarlierCallsWithItsKey,
//     tagstoretest.TestRefusedCommandStopsARunningCallWithItsKey.
//   - Checks and provisional failures. Violations: condition, limit, count, idempotency: the guards, totals and key are not
//     those of the reported head. refused_commit: an earlier call committed after a passed check. Tests:
//     api.TestEveryInterfaceComparesTotals, simulation.TestOnlyTheCheckEndsACallAcrossChangesOfLeader.
//   - Key lookups. Violations: a false answer or a commit behind a fence, in the simulation. Tests:
//     tagstoretest.TestFenceStopsOnlyEarlierTokensOfItsKey, sequencer.TestKeyFenceOutlastsItsLeader.
//   - Definite refusals. Violations: refused_commit. Tests: client.TestRefusalAfterResend.
//   - Decide. Violations: decision_replay: the events or the result differ from the rule applied to the log. The simulation has
//     further checks. Tests: decide.TestFaults, TestGuaranteesHoldForDecidersWithDefaultOptions.
//   - Fault isolation. Tests: TestPartitionWithoutQuorumRefusesOnlyItsAppends,
//     lane.TestIncompleteEpochDelaysOtherAppendsOnlyForMaxEpochWait.
//   - Health reports. Violations: a false report in tagstore verify or the simulation. Tests:
//     simulation.TestLaggingReplicaIsNotReadyAndEveryPeerReportsIt and the other tests in its file,
//     TestHealthReportsFollowFaults.
//   - Progress. Violations: a stall in tagstore verify. Tests: TestRollingRestartFailsNoAppend; adding and draining in
//     TestGuaranteesHoldUnderLoad.
//
// Killing a process leaves the page cache intact, so the real-process tests cannot detect a missing fsync. Power loss, torn
// writes, full disks, failed fsyncs and clock jumps are covered by the simulation and the package tests. Their disk model
// (internal/testing/simulation/disk) gives each file a page cache apart from its device. The cache outlives the process, a
// failed writeback leaves its pages readable and clean as on Linux, and bits can flip below cached pages.
//
// # Faults
//
//   - No promise depends on a clock: simulation.TestSeeds, sequencer.TestRandomSuspensionsAndLinkFailuresLoseNoCommit.
//   - Timestamps never decrease: timestamp_order in the checker; simulation.TestSeeds, with clock jumps.
//   - A dead gateway's rows are dropped: simulation.TestCrashingGatewaysLeaveNoRecordInDoubtForFiveSeconds.
//   - A dead node's replicas move, and fill no disk: placement.TestPlacementConvergesAfterRandomOperations,
//     placement.TestMovesOverfillNoDiskAndWithheldRepairsAreReported, simulation.TestSeeds.
//   - One more than a majority of voters must return: sequencer.TestTotalPowerLossNeedsOneMoreThanMajority.
//   - An empty or old disk catches up first: sequencer.TestVoterWithOldDiskWaitsForHolderOfCommits,
//     blockstore.TestNodeWithAnOldOrEmptyDiskCatchesUpBeforeItCounts.
//   - An old copy of a grown cluster's first node does not lead: sequencer.TestOnlyVoterAddsNoVoterUntilItsSeedsNameOne,
//     sequencer.TestSeedThatWasRemovedLaterStillStopsAnOldDisk, localcluster.TestOneNodeGrowsToThreeVoters.
//   - A returning node catches up under load, and receives each row once:
//     simulation.TestReturningReplicaCatchesUpUnderSustainedLoad, blockstore.TestCatchUpTransfersEachBlockOnceInBoundedReplies;
//     the catch-up fault.
//   - Damage is never served, and is repaired: blockstore.TestNodeRepairsEachFaultOfEachFile,
//     recordlog.TestNoFlippedBitSubstitutesOneEventForAnother, entryindex.TestFlippedBitsAreErrorsAndNeverWrongAnswers,
//     raftlog.TestScrubRewritesOnlyDamagedFiles, node.TestDamagedIdentityIsRepaired.
//   - Data of every earlier format opens: node.TestStoredFormatsRemainReadable,
//     conversion.TestConversionSurvivesACrashOrPowerLossBeforeEachChange, go run ./scripts/checkupgrade -old BINARY -new
//     BINARY, recordlog.TestCompactedFilesOfEveryVersionAreReadAndSwept,
//     recordlog.TestUncompactedFilesOfEveryFormatAreReplayed.
//   - An unfinished restore serves no client: backup.TestUnfinishedWriteRefusesClientsAcrossRestarts.
//   - A full disk still serves reads: simulation.TestFullDisksRefuseAppendsAndServeReads,
//     blockstore.TestReplicasWithoutAnySpaceServeTheBlocksThatEachMissed.
//   - A failed fsync stops the node: blockstore.TestFailedFsyncStopsTheNodeWithoutAnAcknowledgment,
//     raftlog.TestFailedSyncStopsNodeAndTornTailIsNotDamage.
//   - A restart and the scrubs trust only the device: simulation.TestRestartAfterFailedSyncAcknowledgesNothingFromThePageCache,
//     simulation.TestScrubsFindDamageBelowThePageCache.
//   - A failed read is not damage: simulation.TestRunningNodesOutlastAShortageOfFileDescriptors,
//     blockstore.TestLackOfFileDescriptorsIsReportedAndIsNoDamage.
//   - An unreadable block hides no other, and is never destroyed:
//     recordlog.TestUnreadableBlockFailsOnlyItsEntriesUntilItIsReadableAgain,
//     blockstore.TestSingleNodeReportsEachFaultAndUsesTheFileThatIsPutBack.
//   - A slow machine is avoided: TestClientsSpreadAndLeaveSlowMachines, simulation.TestSlowLeaderHandsOver,
//     simulation.TestOneSlowDiskDelaysNoAppend.
//   - Beyond the fault model, nodes wait or stop: blockstore.TestPartitionThatNoPeerSuppliesStopsNoOther,
//     sequencer.TestTwoWipedVotersWaitForOperator, blockstore.TestRunningNodeStopsWhenTheHeadIsBelowItsCommits,
//     sequencer.TestDamagedSingleVoterNeverServes.
//
// # Hot tags
//
//   - A limit counts the append's own events: lane.TestOnlyLimitsCountTheMatchingEventsOfTheirOwnAppend.
//   - A certain conflict writes nothing; a slow item or partition refuses only its own appends:
//     lane.TestContendersOfContendedItemSendNothing, lane.TestSlowContendedItemRefusesOnlyItsOwnAppends,
//     lane.TestPartitionRefusesAppendsOnlyIfItIsSlowerThanTheLane, lane.TestLatePartitionCannotPauseStreams.
//   - Answers are exact with each mechanism; plain appends and wide commands progress; versions do not mix:
//     decide.TestContention.
//   - Repeated keys, errors, panics, cancellation and Close: decide.TestHandle.
//   - A stopped owner or gateway is replaced within 1 s (longer in overload, or if its decider blocks), from a snapshot; a
//     closing owner causes no resend: decide.TestFaults, broker.TestLostOwnerIsReplacedFromASnapshot,
//     broker.TestAnyLostGatewayMovesNoItem, broker.TestRollingRestartResendsNothingAndMovesTheHotItemOnce.
//   - Final refusals; the bounds on unanswered commands and forwarded values: decide.TestLimits,
//     decide.TestBinaryCodecRefusesWhatItWouldChange, decide.TestResultCodecRefusesLossyValues.
//   - Balancing and relays; a slow owner or relay loses its role: broker.TestHotOwnerGivesUpItsOtherItems,
//     broker.TestRelaysFollowTheBytesAndAvoidTheGatewayOfTheHotOwner, broker.TestSlowOwnerLosesItsItems,
//     broker.TestSlowRelayLosesItsTrafficAndNoItemMoves.
//   - Routing behind a load balancer, with TLS and tokens: tagstore.TestProcessesWithOneAddressEachShareAnOwner.
//   - Stored states of narrow items: decide.TestContention/NarrowStatesSeeUnqueriedTags,
//     decide.TestContention/NarrowItemsAreExact.
//   - Locks are fair, and an unresponsive holder only delays others: contention.TestEveryKindOfWriterIsServedInArrivalOrder,
//     contention.TestTokensAreServedInRotation, contention.TestUnresponsiveWritersOnlyDelayOthers.
//   - A deploy changes no state and no stored result: decide.TestStateOfOtherFoldIsNeverUsed,
//     decide.TestRepeatedKeyAfterDeploy.
//   - A fold may modify its state; forwarded values keep their meaning:
//     decide.TestMapThatIsUpdatedInPlaceIsExactAfterConflicts, decide.TestDifferential.
//   - A sale recovers from an outage, a lost owner or a deploy while its load continues:
//     simulation.TestSaleRecoversWhileTheLoadContinues.
//   - A dependency on a forgotten member fails: lane.TestChainsShareABoundedNumberOfSlots,
//     lane.TestUnknownDependencyIsNeverWritten.
//
// # API
//
//   - Routes, JSON rules and request metrics: api.TestHTTPOperations, api.TestDataIsAnyJSONValue,
//     api.TestInvalidInputNamesTheField.
//   - A read that breaks off is an error: api.TestInterruptedReadIsAnError.
//   - Cursors: endtoend.TestPositionsOfAReplacedClusterAreRefused, api.TestEventSourceResumesOnlyInItsOwnCluster,
//     endtoend.TestPositionsOfALostHistoryAreRefused, backup.TestEveryInterfaceChecksAPositionAgainstItsHistory,
//     cursor.TestChangingGroupsReceiveEachEventOnce, projection.TestResizedGroupContinuesFromUnequalCheckpoints.
//   - Heartbeats and isolated nodes: endtoend.TestSubscriptionLeavesAnIsolatedNode,
//     client.TestStreamWithoutHeartbeatsIsReplaced.
//   - Groups: endtoend.TestGroupMembersReceiveExactlyTheirParts, projection.TestGroupTakesOverAProjection,
//     projection.TestResizeFencesRunningMembers.
//   - Server-sent events; a slow subscriber delays no other: api.TestServerSentEventsResumeFromLastEventID,
//     subscription.TestSlowSubscriberDoesNotDelayOthers.
//   - Statuses and fields of errors; missed events: api.TestErrorCodesHaveTheDocumentedStatusesAndFields,
//     client.TestConflictCarriesMissedEvents, api.TestMissedEventsFitInATrailer.
//   - Size limits: dcb.TestInvalidRequestNamesTheField, api.TestUnansweredLargeRequestExcludesOnlyOtherLargeOnes,
//     api.TestMessageLimitAppliesAfterDecompression.
//   - Read memory: readbudget.TestUnsentPagesAreBoundedAndReleasedByClose, api.TestStalledSubscribersDoNotBlockLargeReads.
//   - gRPC, health, reflection and Pipeline: api.TestPlainGRPCClient, api.TestReflectionDescribesTheEventStore,
//     api.TestPipelineBoundsCallsAndAnswersAllBeforeEnding, client.TestAsyncAppendsKeepSubmissionOrder.
//   - Workers: node.TestWorkerProtocolWithTLSAndInvalidReplies, and the tests in clients/typescript.
//   - Overload pauses streams, leaves fair shares, and bounds resends:
//     credit.TestFullWindowLeavesFairSharesByTokenAndConnection, credit.TestWindowFollowsTheQueueDelayAboveTheBaseLatency,
//     client.TestResendsOfOverloadedCallsAreBoundedUntilOneSucceeds.
//   - Deadlines: api.TestPipelineWithoutCreditPausesAndThenDropsExpiredCalls, api.TestHTTPTimeoutEndsTheCall,
//     lane.TestEndedAppendStopsUnlessItsCommitWasRequested.
//   - Rights, origins and hosts: api.TestHTTPRoutesRequireRights, api.TestGRPCCallsRequireRights,
//     api.TestRequestsOfOtherOriginsAreRefused.
//   - Connection limits: tagstore.TestLeakedConnectionsLeaveDescriptorsForStorageAndNewClients,
//     api.TestHealthStreamsWithoutTokenAreBoundedAndProbesAreNot, connlimit.TestNewClientDisplacesIdleAndThenSilentConnections.
//   - Expiry, renewal and reload: tagstore.TestExpiryIsReportedAndRenewalNeedsNoSignal,
//     tagstore.TestAuthorityRotatesOnRunningCluster, tagstore.TestHangupRevokesTokensAndKeepsThePreviousContentOfBadFiles.
//   - Changing addresses: transport.TestStaleNameDeliversNothingToAnotherNodeAndRecovers,
//     simulation.TestClusterRecoversWhenAllNodesExchangeAddresses, client.TestEveryAddressOfEndpointIsTriedAndResolvedAgain.
//   - The examples of this manual: tagstore.TestDocumentedCommandsWork, tagstore.TestDocumentedRequestsWork,
//     examples.TestDocumentedSnippetsWork.
//   - The command line, and the README's sell-out: tagstore.TestClientCommands, bench.TestCommandSellsOutOnATemporaryCluster.
//
// No test asserts a duration on a real clock, such as the 0.4 s after which an unresponsive owner is replaced.
package endtoend
