# Each restart stored tag lists again

**Found by:** an independent tester (a model).

**Symptom.** With 200,000 events of 8 or 9 tags, each restart added a run of 12 MiB to `index/tags`. A single node with 157 MiB free refused appends after 2 to 4 restarts. Totals stayed right.

**Cause.** The tag lists are flushed before the postings that need them. A start applies the log again from the partitions' last runs, and added the lists of those events once more.

| Option | Verdict |
|---|---|
| Flush all partitions after a replay | Not built: the postings are several times larger, so the first restart would fill the disk |
| Store the position through which the lists are complete | Not built: after a forced recovery or a hole, that position can name other events, or ones without a list |
| Compare each replayed list with the stored one | Chosen. It assumes nothing about the history, and changes no format |

**Fix.** The flush of the shared shard looks up each list whose event an earlier process may have applied, and omits it if the runs have the same bytes. Lists of later events are not looked up.

**Tests.** `TestRestartsStoreNoTagListAgain` in `entryindex` and `blockstore`, and `TestReplayReplacesTheTagListsOfLostCommits`. The model test with power losses now replays in this way. On a real node, three restarts took `index/tags` from 23 to 97 MiB with the sixth release, and now leave it at 24. Both answered after 1.2 s.

**Cost.** One lookup in the background for each replayed event with more than four tags. A restart can still add an empty run and its routing table, until the next merge.
