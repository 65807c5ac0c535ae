# Checks of the seventh release

The product code is that of 9bd3b7d0 unless a row names another commit. Models wrote the checkers. Only the test of power loss came from a developer.

| Check | Result |
|---|---|
| Records of clients under 127 faults | 292,171 requests, with no loss or wrong answer. The checker found the errors planted in a further record |
| Rolling upgrade from the binary of 0b4a788c under load, rollback, upgrade and `raise-version 7` | None of its Go client's 65,000 calls failed |
| Data directories and backups of the six releases' binaries | All open whole |
| The sixth release's nine examples, with its libraries and the new ones | All work |
| Its client tests against the new server | 374 of 375 pass. In one, a repeated command after an erasure gets `outcome_unknown`, as the changelog says |
| The README's test command, five times in a fresh clone of 56eef85e | All pass, in 178 to 217 s |
| Simulation, 116,400 seeds on five commits up to 3f0d2f95 | Three failed, from two causes that are fixed. None lost data or answered wrongly |

The record's checker reported one violation: `hasFencedKey` on a keyless Go append that got `unavailable` from a lost partition. That append did not commit.
The rule allows this for `IsNewKey`, but sees only the caller's request, in which the client has not yet set it.
The checker also counted two known issues: 6 calls that another with their key had fenced, and 30 needlessly refused cursors.

No record covered TLS, wrong clocks, full disks, more than 14 nodes, partial restores, a forced promotion, or over 131,072 fences.

## Power loss

Each node had its own ext4 image, which was shut down without a flush before its process was killed. A file that was written without fsync just before was lost in all 379 cases.
Writes with `O_DIRECT` reach such an image at once, so this tests no disk's own cache. In six of ten cuts during erasures and moves, all nodes lost power. A cut of a promotion hit the source, the standby or both.

| During | Cuts | Acknowledged appends | Erased events |
|---|--:|--:|--:|
| Erasures, half of them just after a purge's first new file | 60 | 25,774 | 25,360 |
| A drain, or the first seconds of a join | 30 | 20,735 | 19,617 |
| A promotion, or just after it | 39 | 26,002 | 13,878 |

Every acknowledged append was in the log once and whole, no limit was exceeded, no erased event was served, and no erased bytes remained. Each promoted standby's source was read-only.

## The main job

`tagstore bench onsale --rate 310000 --duration 15s` on 32 cores, without TLS, alternately. `decide` has `--trust-peers` where that exists. Every answer check passed.
Each cell has the three runs' p99 of the slowest class in ms, or the unanswered arrivals of 4.65 million. Brackets have the seconds for which the host withheld the cores in each pair of styles.

| Commit | `totals` or `limit` | `decide` | Withheld |
|---|---|---|---|
| 0b4a788c | 38, 30, 29 | 256,829 unanswered, 97, 65 | [125, 8, 1] |
| 9bd3b7d0 | 36, 28, 30 | 93, 74, 93 | [28, 1, 1] |
| 718ff05 | 2,071,083, 823,898 and 40,159 unanswered | 1,647, 242, 195 | [110, 50, 2] |
| 9bd3b7d0 | 36, 32, 24 | 791, 151, 69 | [38, 5, 1] |
| 0b4a788c | 34, 30, 30 | 127, 75, 61 | [79, 6, 1] |
| 85f508d7 | 40, 28, 27 | 145, 78, 79 | [64, 1, 1] |
| 718ff05 | 2,116,015, 817,196 and 392,993 unanswered | 141,873 and 265,687 unanswered, 142 | [86, 64, 2] |
| c1ac8cf1 | 44, 28, 25 | 941,321 unanswered, 76, 78 | [120, 1, 0] |

The first pair of each series ran on a busy host. `decide` has little margin at this rate, and has collapsed there in all three releases.
On quiet hosts its hot purchases had a p99 of 69 to 93 ms, against 61 and 65 in the sixth release. That difference was not traced.
