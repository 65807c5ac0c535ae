# Audit of edited tests

## Problem

Several tests and checks were edited together with the code that they check. A model that had written none of
them compared those edits with their predecessors.

| Edit | Finding | Change |
|---|---|---|
| The simulator's expected voters | Weaker: they came from `placement.ChooseVoters`, the code under test. | An independent check. It detects two mutants: a dead voter stays despite a spare, and the group never grows to five. |
| The start of the 5 s for in-doubt records | Broader than its reason: any delayed message postponed it. | Only messages that renew a lease do. 2,000 fresh seeds passed with both changes. |
| A failed fsync reaches every open descriptor | Correct. A later descriptor and a retry still hide the loss. | A test of the simulated disk. |
| The window's model | It lost a limit's own events, and their overflow, when the gateway took over the sum. | A property test in the gateway, and overflowing bases in the model. |
| 8 MiB per append | Stricter, but the new 9 MiB total had no case. | Cases for it and four other limits. |
| Placement's balance | Weaker: it ignored loaded nodes beyond the host limit. | Only empty ones are exempt. |
| The simulator adds no node during `init` | A narrower workload. | None. |

One new test was itself too weak: it passed with an item's share of the quota doubled, because an append
weighs twice its size. It now measures the used quota.

## Edits in the third release

Three more commits had changed tests without a review. A model that had not written them reviewed them afterwards.

| Commit and edit | Finding | Change |
|---|---|---|
| `ab547ba`: a leader's disk stalls for 300 ms and 10 s, instead of 500 ms and 5 s | Weaker in both directions. The original failed only because the new bound of 600 ms was chosen to fit another test. | The original is restored. A bound of 900 ms passes both tests. |
| `f3951ab`: two deadlock tests wait for the product's own timeout | Weaker: any timeout would have passed. | None: `3ab57f3` had given them a bound of their own. The commit's other edits only add assertions. |
| `c792fa6`: only the end-to-end tests' nodes have the race detector | Broader than its reason, which concerned the benchmark. | Restored for all tests but the benchmark's. |
| `c792fa6`: a voter loses the first map with its disk, instead of never receiving it | As strict. Since `efd3e26` a voter stores that map before it adopts a roster, so the old setup cannot reach the state. | None. Each of the two scenarios still detects its mutant. |

## Earlier fault campaigns

A build with `-race` passed 20 faults without a report. Commit `f3cb007` passed 100 faults with 808,321 operations,
with three clusters on 4 shared cores; its slowest recovery took 15.4 s.

Commit `03b38ef` passed 520 faults, 26 of each kind, with 2.4 million operations and no violation or stall. The
slowest recovery after healing took 6.3 s. The six clusters ran side by side on a shared, busy 32-core machine,
with `GOMAXPROCS=3` and `--recovery-timeout 30s`.

| `--seed` | `--nodes` | `--partitions` | `--rate` | Other flags | `--faults` | Operations |
|--:|--:|--:|--:|---|--:|--:|
| 20 | 3 | 64 | 1000 | | 100 | 342,662 |
| 25 | 3 | 16 | 800 | `-- --memory 128MiB` | 80 | 217,557 |
| 22 | 3 | 8 | 5000 | `--concurrency 256 -- --memory 128MiB` | 80 | 1,111,232 |
| 13 | 4 | 16 | 800 | `-- --dead-timeout 4s` | 100 | 304,590 |
| 21 | 5 | 16 | 800 | `-- --dead-timeout 4s --memory 128MiB` | 80 | 241,699 |
| 24 | 7 | 16 | 600 | | 80 | 214,869 |
