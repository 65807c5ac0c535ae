# What an incremental backup reads

**Problem.** Each run read all earlier segments from the device, so a backup per minute of a large store was impossible. That read exists because a run once succeeded without a segment.

No run can know that a device still holds a byte without reading it. The promise is therefore split by the cause of the damage.

| Option | Verdict |
|---|---|
| Read nothing, and leave it to `check-backup` | A missing or overwritten segment would pass again |
| Compare size and modification time | `cp -p` and `touch` restore both |
| Compare size, inode and change time with those at the last read | Chosen. It finds every change through the file system in the next run |
| Only that | Damage on the device would never be found. So each run also rereads the oldest reads, for 64 MiB or four times the new bytes, and all from 7 days on |
| Parity segments | They repair some damage, but prove nothing without a read either |

A stamp counts only if it is older than the run's lock file, because a second write within one tick of the file system's clock leaves it unchanged.
The stamps are keyed by checksum, so that a changed manifest also causes a read. A tester (a model) found that this kept the checksum of a segment with erased data for one more run.

With a backup of 352 MB and one new event, three runs each read 351 MB in 0.34 s before, and 68 MB in 0.10 s now.
Each run still lists the directory and rewrites the manifest, at about 200 bytes per segment.
