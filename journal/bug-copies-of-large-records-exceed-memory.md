# Copies of large records exceed a small node's memory

**Found by** an independent tester (a model), membership.

**How it showed.** A log had 20,000 small appends and then 20 of 7.7 MB. Three nodes were added to three, all with 128 MiB. They reached 140 to 196 MiB. With 256 MiB the peak was 214.

**Cause.** The copy window and its deadlines assumed that a range holds `MaxTransferBytes`, but a reply has at least one whole record. So 16 such records were outstanding.

**Fix.** Both use the length of the largest recently stored record, if that is more.

**Test.** `TestCopyWindowShrinksAfterALargeRecord`. Peaks in MiB, in three runs of the tester's case each:

| | Added nodes | Their sources |
|---|---|---|
| Before | 167, 158, 152 | 130, 142, 126 |
| After | 109, 104, 111 | 144, 128, 129 |

**Cost.** Records above `MaxTransferBytes` are copied with fewer ranges in flight, down to one. The moves above took as long as before; a slow network was not measured.

**The sources** still exceeded the limit. A requester had sent a whole window before it learned of the first large record, and a source answered all of it.
A source now [defers such a record](bug-large-records-congest-a-slow-link.md) until its range is the first. `TestRepliesToOneCopyWindowAreBoundedWithLargeRecords` shows it.
In three alternating pairs of runs, the highest peak of the six nodes was 140, 135 and 149 MiB before, and 113, 119 and 130 after.
