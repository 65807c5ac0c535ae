# What a node may believe about its disk

Four faults had one cause: the code took the operating system's answer for the state of the device. The simulated
disk shared that assumption, so no seed found them. All figures are from a 32-core virtual machine with ext4,
shared with other heavy work.

## A restart after a failed fsync

Linux reports a failed writeback once and marks the pages clean. A start synced the last segment again, which
succeeded, and replayed it from the cache. To reproduce it, we put ext4 on a loop device whose sparse image lay in a
tmpfs, and filled that tmpfs before a buffered write of 100 entries.

| | Replayed after a restart | After a remount |
|---|--:|--:|
| Second fsync | 101 | 1 |
| Copy of the last segment | 101 | 101 |

| Option | Verdict |
|---|---|
| Write a marker when fsync fails | No. A kill can come first, and the marker needs the failing disk. |
| Replay with `O_DIRECT` | No. Some file systems refuse the flag or silently ignore it. Every later replay of that segment would need it too. |
| Write the same bytes in place | No. It overwrites acknowledged blocks on a device that has just failed. |
| Sync, then `POSIX_FADV_DONTNEED` | Only advice, and only on Linux. It needs no space, so it is the fallback on a full disk. |
| Copy, sync and rename | Chosen. It needs only what POSIX promises. It costs a write of up to 64 MiB at each start. |

Only the last two options were built. The other files were
already safe: they are named only after their fsync, and the Raft log is rewritten before the first acknowledgment.

We assume that directory entries are not lost in this way, because ext4 with a journal, XFS and Btrfs stop after a failed
metadata write. Renaming every file twice at each start would remove the assumption, but not for the data directory's ancestors.

## Scrubs

We changed 8 bytes of a run, a segment and the Raft log in the image of a mounted loop device, while the files were cached.
In the next 20 s the old scrubs reported nothing, and the new ones found all three.

Evicting before reading was rejected: it drops hot pages, and skips mapped ones. `O_DIRECT` does neither. It makes each read a
disk access, so the record scrub combines reads that are up to 16 KiB apart. For one idle node with 400,000 purchases:

| | Read from the device | Read system calls | CPU of the node |
|---|--:|--:|--:|
| Cached | 0 | 2,413/s | 12.7% |
| Direct | 8.5 MB/s | 764/s | 13.0% |

Three alternating runs of `bench onsale --rate 50000` could not resolve a difference: at a load average of 35 to 78, p99 was 61 to 803 ms
before and 73 to 958 ms after.

## Errors that are not damage

Every read error used to be damage, so `EMFILE` started a rebuild. Three more cases lost state: an unreadable patch file counted
as empty and was overwritten, an unreadable checkpoint counted as absent, and an unapplied commit forgot the location of its record.

`EIO` is the hard case. It is an outage of a network disk, a bad sector, and also a checksum failure in Btrfs or ZFS. Never calling it damage would end
the repair of bad sectors, so it becomes damage when every attempt of one read has failed for a minute.

The simulation now fails if a node with an intact disk reports damage. That found an old fault: the checkpoint could list
a duplicate record that a fence and a compaction had since removed. It also found a loop that the direct scrub introduced: a rebuild
reused transferred records from a segment that only the cache could still read, and the scrub then started the next rebuild.

## Divergent history

A node compared its applied position with the head, which proves nothing once the head has passed it. A marker file keeps a
stopped node stopped, but does not help one that was down or cut off until then.

| Option | Verdict |
|---|---|
| Compare the last record with a peer | No. A restart would need a second replica, and replicas that all applied the lost commits agree. |
| Store the Raft term of the applied position | No. Voters that lose their logs reuse terms too. |
| Compare (position, timestamp) with the start of each term | Chosen. It needs no extra message. A wrong clock can hide a divergence, but cannot invent one. |

A restarted node serves nothing until a voter has answered its first poll. In an idle cluster that takes up to 100 ms.
