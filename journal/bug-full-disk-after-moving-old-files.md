# A node exited on a full disk after its damaged old files were moved away

**Found by** an independent tester (a model). No release has it.

**Symptom.** The operator moved `replica/converted-damaged` away, as status advises, and had not restarted the node. It exited when its disk filled.

**Cause.** It then frees the intact files of that directory, and took the missing directory for a failure. **Fix.** It has nothing to free.

**Test.** `TestFullDiskStopsNoNodeWhoseDamagedOldFilesWereMovedAway`.
