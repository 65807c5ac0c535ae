# A catch-up copied an append once for each replica set

**Found by** an independent tester (a model).

**Symptom.** One of five nodes missed 1,000 documents of 60 KB with 16 tags. Over a link of 5 MB/s it received 181 MB for a log of 62 MB, and was ready after 36 s instead of 12.

**Cause.** A copy asks one peer of each replica set. Each reply had the whole append, and only the receiver dropped the repetitions.

**Options.** Asking fewer peers for more partitions changes no message, but with four nodes still needs two of them.

**Fix.** A request names all partitions of its fetch. Of those, an append's home supplies its events, or else the partition of its least tag. The others send only a key that they store.
A peer that ignores the field sends more, which merges as before.

That alone gave 84 MB in one run, but over 120 MB in two others. Replies that queued on the link had timed out twice, so the node split its group, and each part copied and logged the same appends.
A copy now waits for the outstanding reply of a peer that is not marked down: 8 round trips once another set has answered, and at most 3 s.
Always waiting 3 s failed `TestPartitionThatNoPeerSuppliesStopsNoOther`. Refusals, and the fetches for which appends wait, split a group as early as before.

**Test.** `TestCopyFromSeveralReplicaSetsTransfersEachAppendOnce` fails without either part.

| Nodes | MB on the link | Ready after, s | The link's time for 60.5 MB, s |
|--:|---|---|--:|
| 5 | 93, 86 | 18.7, 17.4 | 12.1 |
| 4 | 111 | 22.4 | 12.1 |

Two of those three runs still split the group, and each had 71 to 129 timeouts, which can ask a second peer. So the copy takes 1.4 to 1.9 times the link's time, and a slower link was not measured.

**Cost.** The field is sent from cluster version 7, so an upgraded cluster copies as before until it is raised. If no set of a copy answers, its group splits after 3 s instead of 0.25 s.
