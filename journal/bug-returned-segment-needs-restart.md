# A segment that was put back was used only after a restart

**Found by** a reviewer (a model) of [the lookup of segments](bug-missing-older-segment-is-healthy.md).

**How it showed.** Three nodes started without the segment of 2,000 events, and got it back 3 s later. They stayed not ready, and the read was `unavailable`, until they were restarted.

**Cause.** The log listed its directory only at a start. A partition whose repair had failed for lack of the file also waited for a rebuild, which needs an intact peer.

**Fix.** While a partition lacks records, the node lists the directory each second and adds unknown segments. A segment that returns or grows becomes [suspect](bug-hidden-truncation-is-healthy.md).
Its queued repairs, and a rebuild that no peer has permitted yet, are dropped, and the check of its records decides anew. That replaces the earlier redirection of the scrub.

An independent tester (a model) found that this missed a file which was truncated at the start, since the log took that size for the right one. Such a segment now becomes suspect too when it grows.

**Tests.** `replica/returned_segments_test.go`. On real nodes all 2,000 events were readable without a restart (one run). The pending rebuild was shown only in a unit test.

**Cost.** Such a segment is not compacted before the next start, since its copy may be unfinished.
