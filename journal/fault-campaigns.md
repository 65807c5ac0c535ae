# Past fault campaigns

The comment of `internal/testing/endtoend` describes the checks.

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

## Independent check of deadlines, credit and recycled memory

A model that had written none of the code repeated the check for the changes after `2026802`, on a 32-core machine with load averages of about 50 to 200.
It found no wrong answer, lost data or data race. Its progress check failed five times: [starvation remains](#starvation-under-overload).

| Check | Pass 1, `c7e2041` and `9b66dfc` | Pass 2, `119802d` |
|---|---|---|
| The separate checker, on 3 to 11 nodes | 1,630,179 calls; 164 faults, 60 of the leader and 16 of all nodes | 1,756,449 calls; 41 faults, 17 of the leader and 5 of all nodes |
| Its appends that got `unavailable` or `overloaded`. None committed | 381,626 | 578,652 |
| `tagstore verify`, 21 faults | Seed 92001: 145,108 operations | Seed 93001: 134,151 operations |
| `bench onsale --seats` at 5,000/s, with kills and pauses. Each run sold out exactly | Decide style: 175,049 answers | Decide and limit styles: 350,365 answers |
| Simulation | 2,000 seeds from 92000000 | 2,000 seeds from 93000000 |
| Data of `ead39c6` after SIGTERM and after SIGKILL, opened twice | 40,403 keys | 40,561 keys |
| Restore into 7 partitions; bare positions before and after a kill of all nodes | 159,522 events | 196,526 events |

The checker gained these loads and checks:

- Bursts of up to 4,000 appends with short deadlines, cancellations and closed streams. Two thirds of the senders used a raw `Pipeline`,
  since the Go client's context ends before the gateway's answer arrives.
- Data and metadata that are unique to each append, compared with the log and with the missed events of conflicts.
- Reads, counts and plain conditions against the model, the order of each subscription, and commands with a second hot item.

Probes confirmed stopped calls, saturated partitions, shared totals, handoffs and forwarding. One run of pass 1 had the race detector.
Followers relayed only at `c7e2041`. Later commits relay only while the leader is busy, and no probe showed that in these runs.

| Planted bug | Result |
|---|---|
| A commit after its deadline is answered `unavailable` | 6,122 refused appends in the log |
| A flush adds nothing to the cached totals of one type | 59 wrong counts and 4 false `limit_exceeded` |
| A decoded request shares the receive buffer | 6 wrong pages of missed events |
| A condition ignores one link of its chain | An assertion of `Decide` ended the run before the history check |

Not checked: rates near the peak, separate machines, power loss outside the simulation, HTTP deadlines, TypeScript and workers, forced recovery, TLS.

### Starvation under overload

The checker requires an answer for every caller within 25 s after a fault has healed. That failed three times in pass 1 and twice in pass 2.
Four of the failures had one load: 150 callers, two decider versions, frequent cuts and bursts of 4,000. Six other runs of pass 1 did not wait for the callers, to inject more faults.

The faults are not the cause. Under that load without any, a command on two hot items reached its deadline of 30 s, while 839 newer commands of its first item were answered.
Without the bursts, the longest wait was 5 to 12 s. Without any of the new loads, `c7e2041` and `d33556e` both reached about 10 s, side by side in a run of 12 s.

The probable cause, from the code and not from a trace: only failed dependencies count as cuts, and a starving command closes only its own route in its own process.
Counting its age instead, and keeping its locks until it has an answer, has not been tried.
