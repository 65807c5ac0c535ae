# Past fault campaigns

[docs/testing.md](../docs/testing.md) describes the checks.

## Simulation

Commit `a10e477` passed 40,000 seeds, from 9000000.

## tagstore verify

These campaigns passed 260 faults, 13 of each kind, with no violation or stall. Those of one commit ran side by side
on a busy 32-core machine. Rows without `--memory` used `--preallocate-memory=false`.

| Commit | `--seed` | Other flags | Operations | Slowest recovery after healing |
|---|--:|---|--:|--:|
| `a10e477` | 1701259773 | `--faults 20` | 85,862 | 2.3 s |
| `a10e477` | 2090237346 | `--faults 20 --nodes 5 -- --memory 128MiB` | 126,513 | 3.8 s |
| `a10e477` | 1311037499 | `--faults 20 --nodes 14` | 142,221 | 2.6 s |
| `25be6ab` | 2065589028 | `--faults 40` | 235,735 | 3.9 s |
| `25be6ab` | 3215880474 | `--faults 40 -- --memory 128MiB` | 187,984 | 4.5 s |
| `25be6ab` | 1287731493 | `--faults 40 --nodes 5` | 232,474 | 4.2 s |
| `25be6ab` | 1806159252 | `--faults 40 --nodes 5 -- --memory 128MiB --dead-timeout 4s` | 218,605 | 8.6 s |
| `25be6ab` | 738211845 | `--faults 40 --nodes 14` | 270,315 | 5.3 s |

These rates and store sizes are far below the peak.

## Faults under high load

`tagstore bench onsale --endpoints ... --rate 120000 --seats N` checks every answer, so it also serves as a fault test.
On commit `a10e477` and the same machine, these runs sold out the hot show without a violation. A script outside the
repository injected the faults. Both runs missed the latency limits.

| Cluster | Faults | Purchases | Errors |
|---|---|--:|---|
| 10 nodes on tmpfs, in separate network namespaces, so with compression. `--processes 6` and `--gateway-lanes 1` made gateways forward prepares. | 9 in 85 s: kills of one and two nodes, pauses, a cut, a wipe, an added and a drained node | 9,337,823 | None |
| 5 nodes on loopback and one disk | 5 in 60 s: kills of the leader, two nodes and all nodes, a pause, a wipe | 5,940,503 | 753,181 `overloaded`, 104,403 `outcome_unknown` |

## Independent check of the promises

A model that had written none of the code checked the promises of the README, `guarantees.md`, `contention.md` and `api.md` in two passes
on a busy 32-core machine. Neither found a wrong answer, lost data, a panic or a data race. Both found [starvation](#starvation-behind-repeated-cuts).

| Check | Pass 1, from `b83f8ed` on, 6 cores | Pass 2, `d33556e`, 12 cores |
|---|---|---|
| `tagstore verify`, on 3 nodes and on 5 with 128 MiB | Seeds 81001, 81002: 291,680 operations, 42 faults | Seeds 41001, 41002: 313,091 operations, 42 faults |
| `bench onsale --seats`, with kills and pauses. Each run sold out exactly | 6,000/s: 210,038 answers, 7 faults | 10,000/s, decide and limit styles: 700,445 answers, 14 faults |
| A separate checker, described below | 105,793 calls, 61 faults | 281,213 calls, 48 faults |
| Simulation | 2,000 seeds from 31000000, 60 from 32000000, and 1,200 multiples of 4 from 33000000 | 2,000 seeds from 41000000 |
| `TestDifferential` | 150 seeds from 5100000 | 48 seeds from 4100000 |
| 3 nodes of `ead39c6`, ended under load by SIGTERM or SIGKILL, then opened twice by the new build: reads, counts, duplicates, reused keys, receipts, cluster ID | 40,651 keys | 40,783 keys |

`tagstore verify` has one decider with two small states, no key lookups and no groups, and its nodes have all roles. So it never
reaches narrow items, in-place folds, forwarded epochs or relaying followers. A program outside the repository covered those:

- Five clients in one process, up to 300 callers and two decider versions used 8 hot tags, with narrow items, transfers, limits, and map, slice
  and pointer states. Every result held a digest of its states, which a separate model recomputed from the final log.
- Beside them ran limits with quantities up to 2^35, racing calls with one key, fencing lookups (2 million in one run), HTTP sends
  delayed for up to 8 s behind a refusal, and a subscriber group that was resized every few seconds.
- Clusters had 3 nodes, or 11 with one role each. For the latter, the thresholds for forwarding and relaying were lowered, and probes confirmed both paths.
- Faults were kills of one or all nodes, pauses, wipes, cuts, delays and replaced clients. One run per pass had the race detector.
- With three planted bugs (in key fences, limits without postings and state copies), it reported violations of all three kinds.
  Four reports in pass 1 were a bug of the checker, which took a lookup for the call that had committed.

Not checked: rates near the peak, separate machines, power loss outside the simulation, TypeScript and workers, backups, forced recovery, TLS.

### Starvation behind repeated cuts

[decision-tail.md](decision-tail.md#starvation) has the later fix. With 300 callers, exceeded limits, racing keys and other writers cut the hottest chain up to 15 times a second. About 300 commands a second
were answered, but some of that route's reached their deadline of 30 s. Without any fault, waits reached 17 s. `ead39c6` has it too: 13 s in a run of 15 s, against 14 s.

Traces show over 60 consecutive `dependency_failed` for one command, mostly with a narrow item that many commands share. The probable cause is that such
a command reads its item again after each cut, joins the chain last, and so lies behind the next cut too.

| Option | Longest wait without | With | Run |
|---|--:|--:|---|
| Resume the waiters of a lock in arrival order | 17 s | 18 s | about 20 s |
| Newer commands of a route wait for the read of one that has run 8 times | 17 s | 14 s | 35 s |
| Both, and resume the waiters of an entry in arrival order | 17 s | 11 s | 35 s |

Each figure is from one run. No option was shown to bound the wait, and their cost in a backlog at the peak was not measured, so none was kept.

### Other observations

- With `--memory 128MiB` on 6 busy cores, the last step of `tagstore verify` took 67 to 82 s, in `ead39c6` too. Checking the history takes 6 s of that, so the rest is probably the read of the final log.
