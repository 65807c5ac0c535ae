# Resends of an erased append stopped every backup

Found by an independent tester (a model). It came with the purge that follows such a resend, and no release has it.

**How it showed.** Beside 20 resends a second, a backup of 20 MB over links of 100 Mbit/s made no progress in 60 s. Alone it took 2.2 s.

**Cause.** Each purge is a new version of the map. A page of appends compared its replica sets by address, so every version started it again.

**Fix.** It compares the version of the layout, as other reads do. Each version also [reset the gateways' windows](bug-map-version-resets-windows.md).

**Test.** `TestPageOfAppendsOutlastsAMapWithTheSameReplicas`.
