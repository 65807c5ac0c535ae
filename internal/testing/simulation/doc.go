// Package simulation runs a whole cluster of the production state machines and
// storage code on a simulated network, disk and clock. A seed determines the
// topology, the limits, the workload and the faults, so every run can be
// replayed exactly.
//
// # Running it
//
//	go test ./internal/testing/simulation
//
// This runs the scripted scenarios and seeds 1 to 400. A seed simulates about 12 s and costs about 0.5 CPU-seconds (400 seeds
// on a shared machine). For a campaign, build the test binary and give each machine its own range. It uses GOMAXPROCS cores,
// needs no source files, and stops after 20 failed seeds (-max-failures).
//
//	go test -c -o simulation.test ./internal/testing/simulation
//	./simulation.test -test.run 'TestSeeds$' -test.v -first-seed 1000000 -seed-count 100000
//
// Multiples of 4 concentrate on applications. To run only those, after a change to internal/decide:
//
//	./simulation.test -test.run 'TestSeeds$' -first-seed 4 -seed-step 4 -seed-count 1000
//
// Multiples of 8 also compare totals, so use a step of 8 after a change to internal/decide/totals.
//
// Each scripted scenario runs 2 seeds. To run more:
//
//	./simulation.test -test.run TestSaleRecovers -scenario-seed-count 48
//
// To see every message, fault and log line of one seed:
//
//	./simulation.test -test.run 'TestSeeds$' -first-seed 17 -seed-count 1 -print-trace > trace.txt
//
// Any change to the code changes what a seed does. Keep each bug as a scenario in regression_test.go, not as a seed.
//
// # What a seed chooses
//
//   - Cluster: 1 to 6 nodes with all roles, 8 to 10 with one role each, or rarely 70. It has 1 to 8 partitions.
//     Two of five seeds, also of the scenarios, run at the lowest supported cluster version, and the others at the highest.
//   - Limits: the default or a tiny value for each, such as a window of 1 event or a snapshot every 3 entries.
//   - Workload: appends with conditions, limits and chains, contending appends, resent and reused keys, paged reads and counts,
//     with every query shape; key lookups and fences; provisional appends, checks and counts at a position; lock holders that
//     hand over, stall or leave, beside other writers of their tags. Multiples of 3 also append personal data, and erase it. A
//     burst of operations precedes each fault.
//   - Faults: a random subset of the following, overlapping, for 8 s. One run in six injects them during init too.
//
// The faults, by area:
//
//   - Process: crash, pause, power loss of one or all nodes, crash at any file operation (also during recovery), jumps of both
//     clocks, leader handover.
//   - Disk: failed fsync, full disk, exhausted quota, slow disk, empty disk, old disk, flipped bits with or without a removed or
//     truncated file, and opens and reads that fail for a while (EMFILE, ENOMEM, EIO, ...). A power loss keeps any subset of the
//     unsynced sectors and directory changes.
//   - Page cache: every file has one, which outlives its process. A failed writeback, reported or hidden by a crash, leaves the
//     pages readable and clean. Bits flip below cached pages. Evictions and power losses drop pages.
//   - Network: full, partial and one-way cuts; loss of any or of selected kinds of messages; delay, duplication and reordering
//     of up to 6 s.
//   - Addresses: two or all nodes restart on exchanged or new addresses while their DNS records lag; one seed name with an
//     address per node.
//   - Membership: added, drained and permanently dead nodes. The only voter restarts with the added ones as seeds when its
//     status asks for that.
//
// The fault model limits only the faults that destroy durable data, and applies them to clusters of 3 or more nodes:
//
//   - The next node loses data as soon as the previous one is ready, or has been replaced.
//   - A node with flipped bits counts as the previous one until it gets another disk.
//   - A dead voter returns if another voter restarts before its replacement, since that can require recover-sequencer.
//   - If a node has lost data, no leader exists 30 s after the faults, and voters await a drained or dead node, an empty one
//     starts at its address.
//
// One run in ten adds a node during init and starts a second, overlapping init there. For clusters of 1 or 2 nodes,
// TestOverlappingInitializationsOfOneOrTwoNodesCreateOneCluster does that.
//
// # What is checked
//
//   - Always: no panic, no node that stops without an injected disk error, and no message storm.
//   - Always: one cluster, one map per version, one content per attempt, one attempt per position, one set of verdicts per
//     batch.
//   - At each health report: about 2.5 requests a second go to random nodes. A ready node was running and has the latest
//     earlier commit of each of its partitions on disk. A leader had a majority of voters. A healthy cluster had no stopped or
//     paused node, full disk or cut between voters.
//   - At each commit: the rows of the blocks agree with the commit request. On each partition, a majority acknowledged its part
//     of the append in its current incarnation, and has it in an intact block on its device.
//   - After a failed writeback: the latest rows that a replica reports as durable are on its device.
//   - Always: no node reports damage unless bits of its disk were flipped. A repair of the log discards nothing, and may also
//     follow an EIO.
//   - After the faults: every node becomes ready, and the status has no false problem, and none about clocks once they agree.
//     Moves, drains and voter changes finish. Every gateway lane commits an append and answers all its calls.
//   - After the faults: no row is in doubt 5 s after the last call or delayed lease renewal. The feed is trimmed completely.
//   - After the faults: every replica serves exactly its partition's rows, and damaged blocks are repaired on disk.
//   - Always: a read or key lookup that follows an erasure has none of its data. All other content stays.
//   - After the faults: once no erasure is pending, no device has erased data. After a purge, none has that of refused or
//     repeated appends.
//   - At the end: nobody waits for a lock. The final log confirms every grant, note and key lookup, and the state on which each
//     lock holder committed.
//   - At the end: no commit used a quorum that a restart or move had voided. The client history passes the checker of
//     internal/testing/history.
//   - Per campaign: the rare branches in coverage_test.go were reached.
//
// The simulation does not cover the transport, the public API, backups, the conversion of old data, data races, the queue
// limits that only real load reaches, or damage to an only replica, which has a random test in package blockstore.
//
// # Applications
//
// A seed that is a multiple of 4 runs 1 to 5 application processes against 1 or 3 nodes with few faults. The next seed runs
// them beside the whole workload above, on any cluster but the largest. The trace calls them a1, a2, and so on.
//
// This production code runs:
//
//   - The executor, the router, the driver's machine, and the broker in each gateway. The goroutines of decide/driver and of
//     the Routing service, the codecs and hashes of client/decide, and the worker protocol are imitated.
//   - totals.Call and its estimates. The host of its steps and the cache of its folds are imitated.
//   - Package resend, which decides whether a call is sent again, what its failure proves, and where a subscription resumes.
//     The clients' sockets, timers and discovery, and the Pipeline service, are imitated.
//   - subscription.Follower and Fanout. The goroutines of the hub and concurrent range reads are imitated.
//
// A seed chooses these too:
//
//   - Deciders: up to three, two of them versions of one. A state is a hash of the folded events in their order, and every
//     result and event has a hash of all states of its decision. Some applications evaluate batches with a delay, as a remote
//     worker does.
//   - Commands: hot, narrow, shared, read-only and untagged items, 64 items at once, and limits. Keys are generated, repeated,
//     or reused for another command. Calls are canceled, and some bring a remote caller's fence token.
//   - Totals, in half of these seeds: purchases and refunds, named seats, counts and price tiers, alone or with folds and
//     limits, with or without a registration. Other commands fold and lock the same shows. A send, or an unnoticed copy of it,
//     may arrive after the later runs of its command, or after its answer.
//   - Beside them: resent, expiring and canceled appends on the same tags, with conditions, limits or neither; histories of
//     1,500 events; subscriptions with and without groups.
//   - Limits: caches of 1 item, batches of 2 runs, pages of 400 bytes, subscription queues of 3 events.
//   - Faults: crashed, paused, cut-off and redeployed processes, and a client that closes under its decider. Streams move,
//     break or stall, or deliver their requests after the application has left them. Gateways refuse, abandon and reorder
//     single calls. Folds fail.
//
// These are checked against the final log:
//
//   - Committed decision: its events and result are those of its rule on the log just before it. Its key commits once.
//   - Refusal: the rule refuses at the reported position, which was the head during the call. For an exceeded limit, the rule
//     gives the refused events at a head with the reported total.
//   - Finality: after a refusal, no run of that call commits, nor of a call with its key that had begun before. After a
//     definite error, no run of that call commits. A fenced call has a caller's key, for which another call has sent a fence. A
//     remote caller's own fence counts too.
//   - Repeated key: the answer has the original positions and result. It reports a reuse exactly if the command and its events
//     differ.
//   - Resent append: the last answer holds for all sends together, by the checker of internal/testing/history.
//   - Subscription: across all its streams, the updates have exactly the events of its query and group, in order, and one
//     caught-up marker.
//   - Progress: after the faults, every command is answered, a new one gets a verdict, and every subscription reaches the head.
//     Without faults, no lock is revoked and no command fails.
//   - Progress under load: in progress_test.go, buyers keep arriving at processes with a processor budget. Within 10 s of an
//     outage, a lost or slow owner, a burst or a deploy, 90% of them are answered within 250 ms, and repeated runs are bounded.
//     These processes trust their peers. isolation_test.go demands the same recovery of the default, on processors four times
//     as fast.
//
// internal/decide/races_test.go scripts the executor's races that seeds reach too rarely.
//
// # Known pitfalls
//
// Each of these races needs a guard in the protocol, and has scripted tests.
//
//   - A batch arrives after its watermark: TestDelayedBatchNeverCommitsAfterItsRecordsWereDropped,
//     sequencer.TestBatchBelowBatchWatermarkIsIgnored.
//   - A new leader acts before applying its first entry: sequencer.TestSingleVoterServesHeadOnlyAfterItsFirstEntry,
//     sequencer.TestResendToNewLeaderReturnsRecordedVerdicts.
//   - A fence is proposed but not applied: sequencer.TestProposedWatermarkFencesDelayedBatch,
//     sequencer.TestProposedIncarnationVoidsOlderQuorums.
//   - Raft drops a proposal: sequencer.TestDroppedProposalLeavesNoWindowEntry.
//   - A batch is resent after its lease expired: TestChainWhoseVerdictsExpiredIsResolvedByItsKeys,
//     lane.TestExpiredLeaseNeverBecomesDefiniteRefusal.
//   - Torn tails make every voter look stale: sequencer.TestTotalPowerLossNeedsOneMoreThanMajority,
//     raftlog.TestFailedSyncStopsNodeAndTornTailIsNotDamage.
//   - A copy erases acknowledged prepares: blockstore.TestStalledPartitionKeepsTheBlocksThatItHasAcknowledged.
//   - No replica is current after a power loss: TestIncompleteReplicasRepairEachOtherAfterTotalPowerLoss.
//   - A trimmed feed looks idle: blockstore.TestNodeWithAnOldOrEmptyDiskCatchesUpBeforeItCounts,
//     sequencer.TestFeedIsTrimmedAtMajorityAndNamesTheGap.
//   - Apply lag exceeds the window: lane.TestRecheckContinuesWithoutRewriting, blockstore.TestBlocksAreRefusedAtEachLimit.
//   - A prepare arrives after its fence: blockstore.TestRowIsInDoubtUntilItsFenceAndIsNotLoggedAfterIt.
//   - A wiped node repeats an ID or creates a second cluster: TestEmptyDiskOnEachNodeInTurnLosesNothing,
//     membership.TestWipedFirstSeedIsFoundAgain, sequencer.TestDelayedBootstrapDoesNotLetWipedVoterVote.
//   - An item matches across events, or a key is reused: window.TestConjunctionDoesNotMatchAcrossEvents,
//     window.TestDuplicatePrecedesEveryRefusal.
//   - The page cache differs from the device: TestRestartAfterFailedSyncAcknowledgesNothingFromThePageCache,
//     TestScrubsFindDamageBelowThePageCache.
//   - A failed read looks like damage: TestRunningNodesOutlastAShortageOfFileDescriptors,
//     blockstore.TestLackOfFileDescriptorsIsReportedAndIsNoDamage.
//
// # Mutation testing
//
//	go run ./internal/testing/simulation/mutation [-run REGEXP] [-seed-count 1000]
//
// This removes one protocol guard at a time through go test -overlay, and prints the first test of the guard's package that
// fails, or else the first seed or scenario. It exits with an error if no test fails. Run it on a commit whose tests pass. One
// of those checks that every mutant still matches the source.
//
// The mutants cover quorums, the parts of a row, copies, the conflict window, watermarks and leases, Raft recovery, locks and
// handoffs, key fences, catch-up, each fsync, the page cache, failed reads, divergent history, health reports and membership.
// Those in application_mutations.go cover the executor, the router, resends and subscriptions. Those in totals_mutations.go
// shift each bound by one, skip a refusal's check or fence, and report totals of different positions.
package simulation
