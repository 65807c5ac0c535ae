# Fences that outlast a client's resends

## The problem

Voters kept 131,072 to 262,144 fences. At 200,000 refusals a second, every call that was older than about a second then failed as `unavailable`, although
clients resend for 10 s. The leader also had a map entry per fence, and deleted 131,072 of them in one step.

## Options

Ten seconds are 2 million fences. A call with another key fails if the structure mistakes that key for a refused one. The sizes and rates are computed, and only the last row was built.

| Option | Bytes per fence in a snapshot | A call of 10 s fails needlessly | Verdict |
|---|--:|--:|---|
| Keep 2 million whole fences | 18 | never | 36 MB per snapshot, and about 280 MB on the leader |
| The latest token per slot of a hash table | 8 per slot | over a third, with as many slots as fences | No |
| A blocked Bloom filter per 131,072 fences | 3 | 2 in 1,000 | A lost zone delays thousands of calls, so some would fail |
| A cuckoo filter of 16 bits | 2.1 | 2 in 1,000 | The same, though it fits the old reserve |
| Summaries in memory only | 0 | always, after a restart | No |
| 32 bits of each hash, with linear probing | 5 | 5 in 100 million | Chosen |

The latest 131,072 fences stay whole, because the age of another call's refusal decides whether a call continues. Older ones move into summaries one log entry at a time.
A summary knows neither the call nor the time of a fence, so a hit counts as an assumed fence, like the floor. No error of a summary can admit an append.

Summaries expire a minute after their last entry, by the log's timestamps. Otherwise every snapshot after one sale would have 14 MB.

The leader's index became a chain per bucket, from the latest fence backwards. A search ends at the first fence that the token passes, and nothing is deleted.

## Measured

`BenchmarkRefusals`: one voter without sockets or disks, 3 million fences in entries of 1,000. Three alternating runs on a machine with a load average of 27.

| | Before | After |
|---|--:|--:|
| Leader's ns per refusal, with its application of the entry | 1,032 to 1,188 | 621 to 695 |
| Slowest entries (p99.8) | 32 to 39 ms | 1.6 to 1.7 ms |
| Index built at an election | 31 to 46 ms | 1.7 to 2.3 ms |
| Leader's memory for fences | 36 MB | 24 MB |
| Snapshot | 4.7 MB | 14.3 MB |
| Calls of 10 s that are stopped, of a million | all | none |
| Leader's time for such a call | 0.06 µs | 1.7 to 2.0 µs |

## Costs

The snapshot's reserve on a full disk grew from 8 to 20 MiB, twice per voter. A call whose own key was refused more than 131,072 fences ago still gets `unavailable` instead of `fenced`.
