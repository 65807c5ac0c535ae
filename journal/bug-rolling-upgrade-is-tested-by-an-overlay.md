# The rolling upgrade was tested only against an overlay

**Found by** a model that reviewed the tests of `0b4a788c`, the first release that promises one.

**Symptom.** `TestRollingUpgrade` builds a next release from the same sources, with three added fields. It cannot notice a change that the previous release reads differently.

**Cause.** No second release existed.

**What has run since.** The golden files of cluster version 6 pin that release's encodings, and the simulator runs its seeds at both versions.
Developers and testers (models) ran the real binary of `0b4a788c` beside this one, and found [an import](bug-online-import-fails-during-upgrade.md),
[a standby](bug-standby-of-earlier-source-is-slow.md) and [a projection](bug-group-never-takes-over.md) that did not work across the two.
In one run, its benchmark offered 1,000 purchases/s to three nodes during an upgrade, the rollback of one node and the raise. All 35,212 calls were answered, and agreed with the log.

**Open.** No test in CI starts that binary. It would need the history of the repository, and a second build.
