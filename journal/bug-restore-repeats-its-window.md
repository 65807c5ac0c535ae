# A restore into slow nodes never advanced

**Found by** `TestRoundTripBetweenClustersWithKills` under the race detector on an overloaded machine, after the window of a restore had grown from 8 to 24 batches.

**Cause.** The replicas needed more than the timeout of 3 s for a window. Each new attempt sent the whole window again, behind the abandoned rows of the earlier ones, so not even its first append committed.

**Fix.** After a failure the window is one batch, and each acknowledged batch adds one. With eight copies of the test at a load average of 150 to 190, all eight failed before, and all eight passed afterwards.

**Test.** `TestWriteRestartsWithOneBatchAfterATimeout`.
