# An event's `historyId` changed with the leader

**Found by** an independent tester (a model).

**How it showed.** A cluster of data format 4 or 5 had two forced recoveries, and was upgraded. Events between the two had one `historyId` under one leader, and another under the next.

**Cause.** A voter that replays the recoveries from its log lists each ended history. A snapshot of those formats has only the first. [histories.md](histories.md) called the difference harmless, which held until events got their ID from the list.

**Fix.** In a cluster with a recovery, each log entry that changes the map also has the leader's list, which replaces that of every voter. A gateway serves only after such an entry has registered it.
This also repairs clusters whose voters already have different snapshots of version 6.

The list travels as a `RestoreChange` whose expected version no state has. The first release of version 6 decodes it and finds it void, and the new one changes no version for it.
So the two apply it differently only on a voter that already disagrees with its leader. That voter adopts the list when it registers after its upgrade.

| Option | Why not |
|---|---|
| Drop the later histories when replaying old entries | It does not repair a voter that has since written a snapshot |
| An ordinary `RestoreChange`, which the earlier release applies too | It moves `Restore.Position`, by which a restore and an import recognize a cluster without appends, and a read-only cluster refuses it |
| The union of the lists | A leader with the short list cannot learn the long one, so the IDs would change once more, at any later time |

**Test.** `sequencer.TestVotersAdoptTheHistoriesOfTheirLeader` and `TestRepairOfHistoriesIsVoidAsARestoreChange`.

**Cost.** If the short list wins, positions that name an omitted history get `cluster_changed`, as they did under that leader. The IDs are final once all voters have this release and have registered.
