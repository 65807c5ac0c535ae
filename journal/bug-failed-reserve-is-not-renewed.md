# A node took a failed reserve for a complete one

**Found by:** an independent tester (a model), by reading.

**Cause.** Every error of `fallocate` counted as a file system without it. After ENOSPC or EINTR the node had no reserve until its next start, so a full disk could stop its reads.

**Fix.** Only an unsupported operation ends the attempts. Any other error is repeated twice a second while the disk has space.

**Test.** `TestFailedPreallocationOfTheReserveIsRepeated`. It was not reproduced on a real disk.
