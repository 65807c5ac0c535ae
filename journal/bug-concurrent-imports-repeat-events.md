# Concurrent online imports stored equal events twice

**Found by** an independent tester (a model), as a limit that had been documented instead of fixed.

**Symptom.** Two `import --online` runs each added an event without a key that both files had. One after the other, the second is refused or skips it.

**Cause.** Each compared its lines with the store before the other wrote. The fifth release's keys were hashes of the events and collided, but [those had to go](import-keys.md).

**Fix.** The appends of such an import carry a random plan ID and the head of the comparison. The leader remembers the position and the ID of the latest imported append, and refuses a plan
that does not know it. A new leader assumes one at its head. The refused import compares again, so the one that writes keeps its turn, and one always makes progress.

| Option | Why not |
|---|---|
| Number all imported appends in their keys | The key must also name the file and the line, for a repetition |
| Raise the version of the restore state, and fence by it | Two imports that send the same change both see it applied. Each change also makes all appends in flight retry |
| Commit at an exact position, or with a condition | Any client's append would refuse the import |
| The chain's ID instead of a plan ID | Each reconnection would cost a pass over the file |

**Test.** `TestOnlineImportComparesTheEventsOfAConcurrentOne`, `TestConcurrentOnlineImportsStoreEachEventOnce`, `TestPlanIsFencedAfterTheLeaderHasChanged`.
The first replaces a test that expected the repeated events.

**Cost.** `AppendBatch` has the field `plan_position`. No peer encoding or log entry changes. A leader of the sixth release refuses a plan ID, so during the upgrade such an import
of the new command fails after a minute. Imports of lines without keys no longer run in parallel. Events that were stored twice stay, since nothing tells them from those of `--equal-events append`.

**A gap in the first fix**, found by a second tester: an online import that began during an offline one sent no plan ID, on the assumption that the closed store would refuse it. The other import could end meanwhile. It now always sends one (`TestOnlineImportComparesTheEventsOfAnOfflineOneThatEndsDuringItsPlan`).
