# Audit of edited tests

## Problem

Several tests and checks were edited together with the code that they check. A model that had written none of
them compared those edits with their predecessors.

| Edit | Finding | Change |
|---|---|---|
| The simulator's expected voters | Weaker: they came from `placement.ChooseVoters`, the code under test. | An independent check. It detects two mutants: a dead voter stays despite a spare, and the group never grows to five. |
| The start of the 5 s for in-doubt records | Broader than its reason: any delayed message postponed it. | Only messages that renew a lease do. 2,000 fresh seeds passed with both changes. |
| A failed fsync reaches every open descriptor | Correct. A later descriptor and a retry still hide the loss. | A test of the simulated disk. |
| The window's model | It lost a limit's own events, and their overflow, when the gateway took over the sum. | A property test in the gateway, and overflowing bases in the model. |
| 8 MiB per append | Stricter, but the new 9 MiB total had no case. | Cases for it and four other limits. |
| Placement's balance | Weaker: it ignored loaded nodes beyond the host limit. | Only empty ones are exempt. |
| The simulator adds no node during `init` | A narrower workload. | None. |

One new test was itself too weak: it passed with an item's share of the quota doubled, because an append
weighs twice its size. It now measures the used quota.

## Edits in the third release

Three more commits had changed tests without a review. A model that had not written them reviewed them afterwards.

| Commit and edit | Finding | Change |
|---|---|---|
| `ab547ba`: a leader's disk stalls for 300 ms and 10 s, instead of 500 ms and 5 s | Weaker in both directions. The original failed only because the new bound of 600 ms was chosen to fit another test. | The original is restored. A bound of 900 ms passes both tests. |
| `f3951ab`: two deadlock tests wait for the product's own timeout | Weaker: any timeout would have passed. | None: `3ab57f3` had given them a bound of their own. The commit's other edits only add assertions. |
| `c792fa6`: only the end-to-end tests' nodes have the race detector | Broader than its reason, which concerned the benchmark. | Restored for all tests but the benchmark's. |
| `c792fa6`: a voter loses the first map with its disk, instead of never receiving it | As strict. Since `efd3e26` a voter stores that map before it adopts a roster, so the old setup cannot reach the state. | None. Each of the two scenarios still detects its mutant. |

## Edits after the third release

A model that had written none of the code compared every test, simulator check, required counter, mutant and checker rule that was
modified or deleted after `ead39c6` with its predecessor, and the later edits of new tests. The table omits renames, changed signatures and added assertions.

| Edit | Finding | Change |
|---|---|---|
| The simulator accepted `fenced` for any `Decide` call; before, only for a remote caller | Weaker: nothing required a cause. | A fenced call needs a caller's key and a fence that was sent for it. See below. |
| Three required counters of the old refusal proofs were removed | Weaker: nothing required the seeds to reach the checks that replaced them. | Six required counters: checks that pass and fail on committed, tentative and handed-off states. The rarest is in 36 of 400 seeds. |
| Eight mutants of those proofs became one | Weaker, for the same reason. | Five mutants of checks, in the executor and the sequencer. The simulation detects them, and the eight other mutants that are new or have a new guard. |
| `TestUnhealthyPeerDoesNotForward` was deleted when gateways replaced replicas as forwarders | Weaker: the rule still exists. | `TestUnhealthyGatewayDoesNotForward`: down, unresponsive and busy. |
| `TestRestoreStopsAtForeignAppend` was deleted, since a restore now refuses clients | Weaker: an append just before the refusal begins had a guard and no test. | `TestRestoreStopsAtAnAppendThatPrecedesItsExclusiveWrite`. |
| The tests of the backlog limit were deleted with it | Weaker: no test required that a burst is not refused. | Every command of the burst in `progress_test.go` must commit. |
| Frames of busy routing streams: at most 2,880 a second instead of 2,760 | Looser by 4%, and the old limit fails with 2,810. A heartbeat no longer delays the next command by an epoch, so it is a frame of its own. | None. The new limit adds exactly the heartbeats, and the latency limit is unchanged. |
| An exceeded quantity, and `fenced`, settle an unknown outcome (Go and TypeScript) | As strict. The refusal now fences the key, and the checker has a stricter rule for that, with a planted violation. | None. |
| The checker accepts a `fenced` decision if its key has several calls | Required by that rule, but it does not test the cause. | None: the simulator does. |
| A resent verdict may differ in `FenceAge`; members without events are not commits | As strict. All decided fields are compared, and `checkRefusal` checks those members' answers. | None. |
| `TestHandoffNeverRefuses` and the tests of refusal proofs and of the wide lock | Their mechanisms are gone. Checks and lock sets have tests of the same properties. | None. |
| The codec's round trip has no pointers or named zones | As strict: they must now be refused. | None. |
| The tests of merge pacing, of concurrent HTTP bodies and of the commit batch's encoding | Moved or replaced, with equal or stricter limits. Merges no longer yield, by design. | None. |
| A projection no longer refuses another division | Replaced by two tests of resizing. | None. |
| A lost forwarder: 3 gateways instead of 1, and 1 timeout instead of 2 | As strict. The limit is still 100 ms, and the probe now counts epochs. | None. |
| `DeployWithBaskets` was removed from `progress_test.go` in `ed4b0ce` | Weaker until `5f6a052` restored it unchanged. No limit of that file was edited. | None. |
| A busy simulated process sends heartbeats, added after the outage scenario failed | The driver does so too, but only for 2 s. The simulator had no bound. | The same bound. |
| Before its first commit, `progress_test.go` replaced bounds on conflicts by 500 repeated runs | The earlier bounds are not in the history. The new one is loose for scenarios that repeat no run. | A burst and a restart must repeat none. With 12 seeds instead of 2, 107 of 108 runs passed; one with baskets had 85% goodput before its disturbance. |
| `client.refusal_in_doubt` also counts a call that its retry timeout ends | As strict: it counts the same branch of `GetFinalError`. | None. |
| Commands wait for an owner, instead of running where they arrived once a session ends | A change of design. The new test bounds the wait by 20 answered probes, and another covers a store that does not answer. | None. |
| A member with a lost handoff notice fails after 2.75 s instead of 1 s | Looser, by a change of design. The test waited for the product's own constant, so any timeout passed. | The test states the documented 2.75 s. |
| A repeated lock request gets its grant again only after 50 ms | As strict. It also asserts that an earlier repetition gets none. | None. |
| `TestQueueDelayRefusesNewCommands` uses the new window | As strict: the same 1 s, and exact counts. | None. |
| Mutants whose code moved | As strict. A test detects each of 55: the new and moved ones, and all of the executor and the router. | None. |
| A stream, instead of a call, waits for a stalled upload's memory | As strict: `TestCallOutlastsAStalledUpload` has the call, on a simulated clock. | None. |

The first replacement for the `fenced` rule was a wrong guess: it required another call with the key, and 26 of 310 seeds failed.
In the two that were traced, an owner had refused the command and fenced its key, its answer did not reach the origin, and the next run gave events.
At `ead39c6` that call committed. It then failed as `fenced`, because it could not tell its own fence from another call's, until `14aa74d`
gave commands a call ID. `tagstore verify` did not reveal it, because it repeats every failed call that has a caller's key.

## Edits after `2026802`

The method is the same, again by a model that had written none of the code. An asterisk marks an edit that its author had not listed for review.

| Edit | Finding | Change |
|---|---|---|
| `TestLatePartitionCannotPauseStreams` was deleted with the quotas | Weaker, and it hid a fault. The new windows counted appends, at least 64. A late partition thus held 15.75 MiB of the original's 256 KiB appends, just below the 16 MiB that pause a stream, and 63 MiB of 1 MiB ones. | Restored with both sizes. An append counts once more per 192 KiB, also in an item's window. |
| The six other quota tests | The tests of `credit` and of the item window cover four. None required a refusal, or another caller's progress, once 1 MiB appends fill the window. | `TestAppendsBeyondTheWindowAreRefusedOnlyOnTheirConnection`. By design, small appends on that same connection now wait too. |
| The five tests of `requestbudget` | Three moved. `TestCallOutlastsAStalledUpload` and `TestFullPoolRefusesOnlyItsOwnClass` were lost. | Restored, the second for unary calls only. |
| `TestPipelineSubmitsNoAppendDuringABacklog` became a test of credit | Weaker: no read was answered during the pause. | Restored. |
| `TestNoCommandStarvesBehindFrequentCuts` failed at `e5d6610` with 1.155 s | `2345e7e` changed only the product: four cuts instead of eight. It is not fitted to the 2 seeds: 16 seeds wait 375 to 660 ms. | None. |
| That test lost its bound of 4 repeated runs per command in `b4c6b68` | Weaker. The 16 seeds have 2.3 to 2.8. Without the starvation rule there are 4.9, while one of the 2 seeds passes the latency bound. | Restored. |
| Two tests of stalled readers cause the disconnection by a further read on the stalled connection | As strict: another client now has its fair share, and needs no disconnection. But `readbudget` examined only the first stalled account. | It examines all. |
| * The largest count's test lost its bound on a message's size | Weaker: the count is now sent in parts, so the split of messages lost its test. | `TestLookupsWithManyNamesAreSplitIntoMessages`. |
| * A fold's second process got a sample of its own | Another case, which replaced the first. | Both run. |
| * Busy routing streams may send 6,480 frames a second instead of 2,880 | Looser, by design: 2 ms between frames instead of 5. The latency bound is 5 ms lower. | None. |
| * Three relays need commands of 13,000 bytes instead of 7,000 | It follows the threshold per relay, from 35 to 65 MB/s. It is no fault test. | None. |
| * Hedge tests; `TestPeakSilenceCausesNoHedge` is deleted | As strict: 15 ms instead of 20, and three tests of the rule that replaced it. | None. |
| 12,500 small reads in flight instead of 16,000 | A lower capacity, by design: one token gets 7/8. Both sides are still asserted. | None. |
| 1,024 reads per stream instead of 2,048; a `fenced` call needs another call's fence | Stricter. The `MayHaveFenced` test went with its flag. | None. |
| Two `init` scenarios restart nodes or use a seed name | Needed, since `init` now refuses the old setups; `membership` tests those refusals. The assertions are unchanged. | None. |
| Owners are found by `Stages` instead of by calls of `Decide`, also in * its fault tests | As strict: the origin now calls the function too. All counts and timeouts are unchanged. | None. |
| Four executor tests (handoff, snapshot, queue delay, window), the client's window, a TypeScript resend | As strict: exact values of the changed designs. | None. |
| * Import tests pass an event count; key tests put the position in the key | They follow the stricter rules, which have their own tests. | None. |
| Eight mutants moved with their code, and two are new | As strict. A test detects each of the ten. | None. |

## Earlier fault campaigns

A build with `-race` passed 20 faults without a report. Commit `f3cb007` passed 100 faults with 808,321 operations,
with three clusters on 4 shared cores; its slowest recovery took 15.4 s.

Commit `03b38ef` passed 520 faults, 26 of each kind, with 2.4 million operations and no violation or stall. The
slowest recovery after healing took 6.3 s. The six clusters ran side by side on a shared, busy 32-core machine,
with `GOMAXPROCS=3` and `--recovery-timeout 30s`.

| `--seed` | `--nodes` | `--partitions` | `--rate` | Other flags | `--faults` | Operations |
|--:|--:|--:|--:|---|--:|--:|
| 20 | 3 | 64 | 1000 | | 100 | 342,662 |
| 25 | 3 | 16 | 800 | `-- --memory 128MiB` | 80 | 217,557 |
| 22 | 3 | 8 | 5000 | `--concurrency 256 -- --memory 128MiB` | 80 | 1,111,232 |
| 13 | 4 | 16 | 800 | `-- --dead-timeout 4s` | 100 | 304,590 |
| 21 | 5 | 16 | 800 | `-- --dead-timeout 4s --memory 128MiB` | 80 | 241,699 |
| 24 | 7 | 16 | 600 | | 80 | 214,869 |

## Packages in parallel under the race detector

Two overlapping runs of `.ci/run`, on a machine that lost up to 40% of its CPU time to the host, failed in `client/decide` and `endtoend` with timeouts and repeated elections.
Three of those tests, run alone, passed, and `NoChains` took as long as at `2026802` (19.7 against 17.9 s). The run with the race detector now tests four packages at a time.

A third run, beside other tests, failed twice. A model that wrote none of these changes reviewed them, and accepted the lower parallelism.

| Test | Change | Review |
|---|---|---|
| `NoChains` | 150 commits instead of 600, under the race detector only. With 600 it took 4.7 s to over 30 s, depending on the host | No fault test. Permitted, but weaker; a longer timeout would be better |
| `TestBarePositionsBeyondARestoreAreRefused` | The first append of its set-up may be reported as a duplicate. The client probably resent it, which was not traced | Accepted once the assertion on the second append was restored |

## A second audit

A reviewer (a model) read every test line that was removed or changed after `76334a0`.

| Weaker | Answer |
|---|---|
| `NoChains` had its 600 commits again, but 3 min under the race detector | 2 min, which is the rate of 150 commits in 30 s |
| `tagstore verify` kept its workload by `TrustsPeers`, so no fault test on real nodes ran `Decide` by default | `TestGuaranteesHoldForDecidersWithDefaultOptions` |
| `TestDisconnectDuringACheckIsNoDifferenceInRules` had gone with the fold samples | Written again without them |
| The tests of the fold samples, and the bound on `termStarts` | The [samples](bug-fold-samples.md) and the bound were removed, as causes of bugs |
| `resident.test.ts` allows 2 objects instead of 1 | Not restored |

Under the race detector, `endtoend` still loses its leaders on a host with a load average of 150 to 200: two of three such runs failed, in different tests. The third had a process for each test.
Round trips between nodes on loopback then took 200 to 650 ms.

## A third audit

An auditor (a model) that had written none of the code compared every test file that changed between `76334a0` and `08943d1`, and ran the old form where in doubt.

| Weaker | Restored |
|---|---|
| The simulated operator replaced any awaited node, after any node's loss of data, also in scripted scenarios | Only after random faults, after a loss on a node with the `sequencer` role, and for a seed or a node with that role |
| The simulator copied an append's condition, which hid a change to it in flight | It compares the two, as for reads. 2,000 seeds showed no change |
| `TestFeedRefusesLostHistoryAfterTheHeadHasPassedIt` erased the nonces, so it tested only the history of earlier releases | It runs with and without them |
| The mutant of a receipt's command hash covered only receipts with a result | A second mutant. Tests detect both, and the six others that had moved |
| `NoChains` under the race detector had no bound of 30 s for 150 commits | Restored, beside 600 in 2 min |
| Unchanged tests of one process no longer had forwarding enabled, because the default changed | Four run in both modes. Two in `handle_test.go` would disturb their shared log, and those of statistics, status, replay and cursors keep the default |
| `differential.test.ts` had no mode with `trustsPeers` alone | Restored. Without `trustsCommandCopies` it also requires that no command is forwarded |
| The gateway faults of `worker.test.ts` no longer ran with default options | Lost requests and SIGSTOP run in both modes. SIGKILL does not, since its node stays down |
| `comparison.test.ts` accepted any position in the error | It must be that of the log |

These old forms fail on `08943d1`, or test code that was removed:

| Test | Cause | Expected failure |
|---|---|---|
| `TestSeeds` without the operator's step: seed 14, and no other of 2,000 | [Voters await possible successors](bug-former-voters-without-roster-file.md) | `TestAbsentNodeWithoutAVoteDelaysNoRestart` |
| `TestOnlyVoterRecoversAfterLosingTheCommitOfARemoval` with the lost learner in `join` | The only voter awaits every seed | The old form, as `TestOnlyVoterRecoversWhileALostLearnerIsItsSeed` |
| A state passes only between folds with equal results | [No samples](bug-fold-samples.md), so `TrustsPeers` does not compare folds | Added: `TestStatesPassOnlyBetweenFoldsWithEqualResults`, and its counterpart in `mistakes.test.ts` |
| At most 1,024 term starts | [The bound hid lost histories](bug-old-copy-of-only-voter.md) | Added: `TestTermStartsAreBounded` |
| `resident.test.ts`: no copy of a large initial array | Items without events share one copy once `evolve` has changed it | "a task does not visit a large initial object …" |
| `TestClaimsOutlastLostMessagesAndLeaders`: no lease is needed once a lock request expires | It keeps its position for 500 ms. The test now states that time, instead of using the product's constant | None: another test requires that behaviour |
| An oversized cursor of repeated marks is refused | Repeated marks are ignored. Distinct ones are still refused | None: the refusal was a bug |

Two more old forms fail, but their limits are as strict. The sequencer's directory may still grow by 16 KiB beside a peers file of fixed size.
A batch of the record log makes 18 reads as before, and may make 23; only the test's set-up went from 6 reads to 12.
