# An upgrade on nearly full disks elected no leader

**Found by** an independent tester (a model), operator.

**How it showed.** Three nodes with 4 to 16 KiB free were upgraded. They served no reads until space returned, and status advised to start the running voters.

**Cause.** A voter reports only after it has written `sequencer/peers`, which takes 32 KiB and is new in data format 5. No earlier release reserved that space, and the failed write was only logged.

**Fix.** If that file finds no space at a start, the node frees the reserve of the log's next file, creates it, and reserves the rest again. A failed write is a problem in status, and is repeated.
Another program can take the space in between. The node then waits for space, and status says so.

**Test.** `raftlog.TestPeersFileIsCreatedInTheReserveOfTheLog` and `sequencer.TestStatusNamesAFailedWriteOfThePeersUntilItSucceeds`. The tester's case with 4 KiB passes from all four releases.

**Cost.** After such an upgrade, that reserve of 40 MiB is smaller until space returns, or absent on a file system that allocates all or nothing.
