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
