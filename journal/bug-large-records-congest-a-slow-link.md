# Resends of large records filled a slow link

**Found by** a reviewer (a model) of the storage fixes, whose move had not advanced after 200 s.

**How it showed.** Three nodes held 8 appends of 7.7 MB. A fourth joined over links of about 0.5 MB/s each. It received 463 MiB, and the moves took 362 s.
In a unit test that first loses 32 replies, the copy applied nothing within 160 s.

**Cause.** A request times out after at most 4 s, and one record took 14 s. Each resend queued the record again, so the next record waited behind the duplicates, or the transport dropped it.
The requester also remembers only 16 abandoned ranges, and ignored the replies to later ones. Fetches produced the same duplicates.

**Fix.** A peer replies to a request for a long record with its length, and sends it only after a confirmation. A resend is unconfirmed, and its short reply waits behind the long one.
The same moves then received 147 MiB and took 137 s (one run each).

**Failed versions.** The first forgot a confirmed range once the same peer had deferred a later one, and never finished if the peer's read took longer than the timeout.
The second let the deferrals of fetches overtake a reply that was still being read, so several partitions confirmed the same record.

**Tests.** `TestLargeRecordsCrossASlowLinkAtItsRate` and `TestLargeRecordsArriveAlthoughEachReplyIsLate`.

**Cost.** Five fields in wire version 10. A deferred record needs one more round trip, so [fewer are deferred now](bug-deferred-records-stall-a-copy.md). Each peer may still send the same record once.
