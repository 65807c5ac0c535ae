# A node served erased data for good if a partition left it during an erasure

Found by an independent tester (a model), in a random run with added nodes and drains. The sixth release has it too.

**How it showed.** One node returned erased events with their data, also after a restart, while `pending_erasures` was 0. A script that slows the node during a move showed it in 4 of 6 runs.

**Cause.** A block whose chunk grows is logged again, piece by piece. If one of a piece's partitions left during its read, the piece was dropped, but the relocation advanced past it.
The round then ended, the mask lost its targets, and the other partitions kept the old block. A partition that had left and returned likewise made it skip the range for all.

**Fix.** The relocation continues with the partitions that have applied the range, and advances only past a piece that it has replaced. The script then passed 3 of 3 runs.

**Affected stores.** In one run, a node of the sixth release served 8 erased events, and none after its upgrade. Deleting its checkpoint also repeats all erasures, but was not tested alone.

**Other jobs.** [Their audit](bug-lagging-partitions-undo-an-erasure.md) found three more bugs. A repair can drop a piece too, but is then repeated.

**Test.** `TestRelocationContinuesWithThePartitionsThatStay`.
