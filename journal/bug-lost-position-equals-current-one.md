# A lost position passes where it looks like a current one

**Since fixed** by [the list of histories](histories.md). The rest of this file describes the fifth release and its tests.

**Found by** the developers.

**Symptom.** A program uses a number from a lost history, without that history's ID, and the condition is evaluated in the new history. That happens in three cases.

| Case | A correct program that makes the same calls | Test |
|---|---|---|
| The client has since received that number for the same tags | One that uses the number that it received | `TestKnownBugLostPositionEqualsAReceivedOne` |
| A client library of the third release, which sends the ID of whichever cluster it has reached | A plain gRPC or HTTP program that sends the ID that came with its position | `TestKnownBugLostPositionFromAnEarlierClientLibrary` |
| An empty cluster replaces the lost one | Any program on a first cluster | `TestKnownBugLostPositionOnAnEmptyReplacement` |

**Cause.** Positions are dense: a history with head N uses every number from 1 to N. So each lost position is a position of the new history too, once that has grown as far.

**Why it is not fixed.** A number could name its history without a change of type, if each history had a range of its own. This file once claimed otherwise, which an independent tester (a model) corrected.
But `position` is documented as dense from 1, and programs and the checks of a backup or export rely on that. Filler events would keep it dense, but only the lost cluster knew how many are needed.
With dense positions, the library and the server see the same calls as from the correct program, so whatever refuses one refuses the other.

One refusal was built for each case. Each ended its bug, and each was discarded:

| Case | Attempt | What else it refused |
|---|---|---|
| Received number | The client names the cluster ID for no position beyond the fork | Every read followed by an append in a restored cluster, without `Config.ClusterID` (`TestReceivedPositionsWorkAfterARestore`) |
| Third release | Only a call's `position_origin`, which that library lacks, names the history | That release's `append --cluster-id` with a current position, and an HTTP program with the header. Neither has another way to send a condition |
| Empty replacement | A new cluster has the shared position 0 | An HTTP read followed by an append, on a first cluster |

**What avoids it.** Store the cluster ID with each position, and configure the client with it. For the third case, restore the backup of another empty store into the replacement: it then refuses every bare position above 0.
