# A restart on a full disk relied on advice to the kernel

**Found by** the developers.

**How it showed.** It never showed. After a failed fsync and a restart without space, bytes that only the page cache held could count as durable.

**Cause.** Without space for a copy of the last segment, a start called `POSIX_FADV_DONTNEED`, which the kernel may ignore, and which does nothing outside Linux.

**Fix.** The start then writes the same bytes in place and syncs them. If even that finds no space, as on a copy-on-write file system, it evicts the pages and compares
the file with a direct read. If they differ, or `O_DIRECT` is refused, the node does not start until there is space.

**Tests.** `TestRestartOnFullDiskDoesNotRelyOnEviction`, on a simulated disk that ignores the advice.

**Cost.** A full copy-on-write file system without `O_DIRECT`, such as that of macOS, prevents a start. Speed was not measured.
