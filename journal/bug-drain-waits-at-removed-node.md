# `drain` never returned if the node that it asked left first

**Found by** an independent tester (a model), operator's tools.

**How it showed.** `drain A --http-address B` ran beside `drain B`, and still reported replicas on A after both had left.

**Cause.** A removed node gets no further maps, and its status lists the other nodes of its last one.

**Fix.** The command fails once that status omits the answering node, and says that the drain continues.

**Test.** `TestDrainStopsWaitingAtARemovedNode`. The tester's case was repeated on real processes.

**Cost.** The operator must ask another node for the end of that drain.
