# A node that restarted on a full disk answered no read

**Found by:** an independent tester (a model), on a small tmpfs.

**Symptom.** The node had all events, and refused each read until space returned.

**Cause.** One flag admitted both acknowledgments and reads, once the commits through the start position were durable. A full disk cannot record them.

**Fix.** Reads need those commits only to be applied, as all later ones. Acknowledgments, and readiness, still wait for the disk.

**Test.** `TestNodeThatRestartsOnAFullDiskAnswersReads`.

**Cost.** One comparison per request while a group catches up. Not measured.
