# A catch-up copied refused appends

**Found by** an independent tester (a model).

**Symptom.** A node missed 3,000 batches, each with one small purchase and four refused appends of 20 KB. Of those, 1.2 MB had committed. Over a link of 5 MB/s the node received 66 MB, and was ready after 13.6 s.

**Cause.** A peer with the same partitions sends blocks as they are, with all their rows. The other path rebuilt blocks below three quarters of committed rows, but counted rows and not bytes.

**Options.** Judging a block by the rows of the current piece rebuilds the blocks whose rows commit apart, which is what whole blocks avoid. Looking only ahead still did so for a block that is sent again. `TestBlockWhoseRowsCommitApartIsSentOnceAsItIs` failed on both kinds of short range.

**Fix.** The peer lists the runs of 8 pieces, and at least 1,024 positions, on both sides of a piece. That reads no block. It rebuilds the piece if the rows that none of them has exceed a quarter of its weight. The other path applies the same rule.

**Test.** `TestCopyOmitsLargeRefusedRows`. The reported case now receives 4 MB, and is ready after 1.1 s.

**Cost.** The peer rebuilds those pieces. The receiver may then lack a block that a later piece omits, and asks again.
