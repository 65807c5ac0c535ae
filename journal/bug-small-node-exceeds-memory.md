# A node of 160 MiB exceeds its memory (open)

**Found by** an independent tester (a model), core.

**How it showed.** Three nodes with 4 partitions took 60 appends/s of 100 events for 90 s, and then whole-log reads. They peaked at up to 194 MiB, above the setting in 5 of 5 runs. `76334a0` reached 191 MiB.

**Cause.** Not traced.

**Fix and test.** No fix was attempted, and no test shows it yet.
