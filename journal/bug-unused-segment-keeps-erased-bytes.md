# An older file beside the current one kept erased bytes

**Found by** an independent tester (a model). The sixth release has it too.

**Symptom.** An operator copied compacted files from before an erasure into `log/`, beside intact ones. They were never served, but stayed for good, while the node was healthy and had no pending erasure.

**Cause.** Only the next rewrite of a segment removes its unused files, and the purge had already passed that segment.

**Fix.** A start repeats the purge from the first segment that has an unused file. Deleting the file at the start was rejected: it may be the only intact copy, which only the purge's check of all references excludes.

**Test.** `TestOlderFilesBesideTheCurrentOnesKeepNoErasedBytes`. The tester's script passes on a real node.

**Cost.** A crash between a rewrite and the removal of its source also repeats the purge from that segment. Not timed.
The file of a segment that the node does not count as its own, such as one from before a rollback of its disk, is still only named in a warning.
