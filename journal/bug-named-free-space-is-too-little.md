# An upgrade stopped with the free space that the node had named

**Found by:** an independent tester (a model), on a small tmpfs.

**Symptom.** The node named 203 MiB, got 211, and then named 203 again. The earlier release no longer opened the directory.

**Cause.** The start checks the space, raises the format version, and uses 24 to 41 MiB. The conversion then required the whole margin of 192 MiB again.

**Fix.** The conversion requires only the margin at which it would stop, 64 MiB.

**Test.** `TestConversionSucceedsAfterTheStartHasUsedAPartOfTheNamedSpace`.

**A node that lagged** filled its disk instead, and never became ready. It kept its old files until it was ready, but the estimate leaves their space to the index that readiness needs.
They now go once the log is complete, and on a full disk the index waits for that (`TestLaggingNodeBuildsItsIndexInTheSpaceOfItsOldFiles`).
Not keeping them would give up a safeguard, since a node cannot tell a lag from a lost end of its log. Adding the index to the estimate would raise it for every replica, since the lag is unknown then.

**Cost.** Such a node with a full disk serves no read until its peers have supplied what it lacks. It also needs space for that data, which no estimate can know.

**An index that exceeds the old files** filled the disk of an intact node too. I found it when a lagging node's index had 436 MiB, and its old files 333. Earlier runs had hidden it in the margin and the memtables.
The estimate now adds the excess, from these single runs on the fifth release's data (`TestNamedSpaceCoversAnIndexThatExceedsTheOldFiles`). It is a fit, not a bound.

| Events | Tags of each | Old index and log, MiB | New log | New index |
|--:|---|--:|--:|--:|
| 400,000 | 8 unique | 136 + 16 | 66 | 171 |
| 800,000 | 8 frequent | 53 + 4 | 123 | 179 |
| 1,600,000 | 1 unique | 92 + 20 | 57 | 51 |
| 2,000,000 | None | 16 + 9 | 36 | 6 |
