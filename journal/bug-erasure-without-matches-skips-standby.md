# An erasure without matches did not purge a standby

**Found by** an independent tester (a model), by reading. A developer (a model) confirmed it with the test below.

**How it showed.** A standby stored a copy that never committed. An erasure of its tag on the source had no match, and the bytes stayed on the standby's disk. The standby refuses erasures itself.

**Cause.** Such an erasure appends no tombstone. It raises `PurgeVersion` in the source's map, which a standby does not copy.
A standby has such copies when two gateways copy the same stripe, or when its source has lost appends that it had begun to copy.

**Fix.** The source's state, which a standby polls anyway, includes that version. The first copier purges the standby whenever it differs from the one that this process has last repeated.
That raises the standby's own version, so its standbys follow. Storing the repeated version in the map was not built, because it needs a new cluster version and saves only one purge per restart.

**Test.** `TestErasureWithoutMatchesPurgesAStandby`.

**Cost.** If the source has ever purged, the standby purges once more after each restart or change of its first copier. A source of the sixth release reports no version.
