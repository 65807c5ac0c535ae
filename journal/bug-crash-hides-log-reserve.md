# A crash on a full disk hid the reserve of the sequencer's log

**Found by** a reviewer (a model) of [the fix for a second restart](bug-second-restart-on-full-disk.md).

**How it showed.** Two voters on full disks were killed while they replaced their logs. No leader was elected until space returned, in 3 of 3 runs that hit that moment.

**Cause.** The crash left an empty `log.tmp` without blocks beside the reserve `log.2.tmp`, and every retry chose the empty file.

**Fix.** A temporary file that has no blocks and cannot get any is not used as the reserve. The patch is the reviewer's.

**Test.** `raftlog.TestInterruptedAllocationDoesNotHideTheReserve`. The reviewer's case then passed 3 of 3 times.

**Cost.** None unless an allocation has failed.
