# After a restart during the conversion, neither release started

**Found by:** an independent tester (a model), on a small tmpfs.

**Symptom.** The node named 232 MiB and got 240. After one restart during the conversion, it exited with "needs 232 MiB, but 216 MiB are free". The earlier release no longer opened the directory.

**Cause.** Every start required the whole margin of 192 MiB, although the first one had used 23 MiB or more of it.
The [earlier fix](bug-named-free-space-is-too-little.md) had lowered the margin only in the conversion itself.

**Fix.** A start requires the whole margin only while the stored format version is an earlier release's. Any later one requires the conversion's 64 MiB.

**Test.** `TestRestartDuringAConversionRequiresOnlyTheSmallerMargin`.

**Cost.** Each start reads the identity files twice.

**Still open**, found by a second tester: if the first start is killed after it has raised the format version but before it has used its 23 MiB, the next one names a margin without them, and exits with that amount.
