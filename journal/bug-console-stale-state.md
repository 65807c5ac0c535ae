# The console showed stale state

**Found by** an independent tester, a model.

**Symptom.** The reason for a refused token vanished. The live tail kept erased data. A new query kept the bound of Older, and Newer stayed disabled after a paused tail. The form lacked the option that an error named. A node without members showed "0 of 0", and Disk omitted preallocated space.

**Cause.** A later request without a token overwrote the reason. The tail read only new matching events, which excludes tombstones. The form did not tell a typed bound from that of a page.

**Fix.** The first reason stays. The tail includes erasures and reloads after one; if it has skipped events, it reads each open row again. The form has `includesErasures`. Disk is the new metric `tagstore_disk_allocated_bytes`.

**Test.** Seven cases in `console.test.ts`, and `TestAllocatedBytesIncludePreallocatedSpace`.
