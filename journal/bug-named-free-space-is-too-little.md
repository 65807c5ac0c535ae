# An upgrade stopped with the free space that the node had named

**Found by:** an independent tester (a model), on a small tmpfs.

**Symptom.** The node named 203 MiB, got 211, and then named 203 again. The earlier release no longer opened the directory.

**Cause.** The start checks the space, raises the format version, and uses 24 to 41 MiB. The conversion then required the whole margin of 192 MiB again.

**Fix.** The conversion requires only the margin at which it would stop, 64 MiB.

**Test.** `TestConversionSucceedsAfterTheStartHasUsedAPartOfTheNamedSpace`.

**Still open.** A node that lagged keeps its old files until it has caught up, but the estimate leaves their space to the new index (`TestNamedSpaceOfALaggingNodeCoversItsIndex`).
It cannot tell a lag from a lost end of its log, so removing them would give up a safeguard. It learns of the lag only after the format version is raised, so the first estimate would have to include the index on every replica.

**Cost.** None.
