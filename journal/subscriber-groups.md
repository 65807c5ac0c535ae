# Subscriber groups

## Problem

One follower of 1,000,000 purchases/s needs 150 to 290 MB/s and 1.5 cores, more than a two-core machine has. Several subscribers
must share the log, without the cluster reading it once for each.

## Where to filter

Server CPU per event for the whole group, replaying 1 to 2 million purchases from three local nodes. The load average was 60 to 170, so
only large differences count.

| Design | Log | 1 member | 4 | 8 | 32 |
|---|---|--:|--:|--:|--:|
| The replica reads each event and hashes its tag | compressed | 4.0 µs | 22 | 56–142 | 430 |
| Tag slots in the index, and a bound on the bytes read | compressed | 4.0–4.5 | 10 | 15–18 | 36 |
| The same | in memory | 2.0–2.4 | 3.4–3.6 | 3.7–4.1 | 8.2–9.7 |
| Only the bound, as for runs from before groups | compressed | 4.7 | | 50 | |

The guess was that a header check costs 0.1 µs and needs no index. It was worse than linear: a member's ranges are longer, their scans no
longer fit in one task, and each task decompressed the same blocks. Counting the bytes of rejected events against the lookup's share restores
one task per round.

The index cannot know the prefix that a subscriber will choose, so it stores one byte for each tag. Two postings per event had an unused signature
column, so the format is unchanged. By calculation that adds 4 to 8 bytes per event and replica. It decided two details of the hash:

- There are 256 slots, and so at most 256 members.
- An event without the prefix goes by its first other tag. Sending it to member 0 would make that member read every event.

What remains: each member walks all postings (about 0.1 µs each in memory), and on disk a sparse read decompresses a 4 KiB block for one event.

Not built: a cache of members on the replica, which misses when members ask at the same time or drift apart; slots under real tags,
which would cost as many bytes again for queries that are smaller.

## No coordinator

Assigning members to processes needs leases and rebalancing in the store. Fixed indexes need neither, and competing instances of a projection
already give failover. A projection's division is recorded once, because a changed count with old checkpoints would silently break exactly-once.
