# A transient error hid a failed fsync of the peers file

**Found by** the simulator, in 2 of about 92,000 seeds.

**How it showed.** A node kept running after a failed fsync, although it promises to stop. Neither seed lost data.

**Cause.** The first write of the sequencer's peers file syncs the file and its directory, and joined both errors. If opening the directory failed with EMFILE or EINTR at that moment, the caller took the whole for a lack of resources, and repeated the write.

**Fix.** A failed sync of the file returns at once. The other joined syncs either wrap `ErrSyncFailed` or have no caller that repeats them for lack of resources.

**Test.** `raftlog.TestLackOfFileDescriptorsHidesNoFailedSyncOfThePeersFile`, and both seeds pass with the fix on their commits. The two simultaneous errors were not staged on real processes.

**Cost.** None.
