# The benchmark's client is an ordinary application

## Problem

The headline of 304,000 purchases/s came from a client that no user writes. It sent an 18-byte command through its own codec and
rebuilt the event from a seed, used callbacks, generated keys and `RefusalsAreFinal`, kept 96 MiB of ballast, mapped its heap in advance,
and changed `GOMAXPROCS` ten times a second. Work on that figure could not show what an application gets.

## Choice

The `decide` style is now the program of the manual (`internal/testing/bench/load/decide.go`). The tuned client is deleted, not kept
behind a flag: a second headline invites tuning the benchmark in place of the library. Its last commit is `a2d64e5`.

Building a command and its event costs the harness 1.2 µs and 5 allocations (`BenchmarkBuildPurchase`, on a busy machine).

## Figures before the redesign of Decide

At `b08e98c`: the server and engine of `6f562e1` with the ordinary client. One virtual machine with 32 AMD EPYC cores ran 3 nodes and
16 clients, and nothing else. Each run is `scripts/measure.py plain onsale --rate RATE --duration 10s`, three times. "Worst p99" is that of
the slowest class.

| Offered/s | Purchases/s | Worst p99, ms | Within the limits | Server + client CPU, µs |
|--:|--:|---|---|---|
| 100,000 | 98,613; 98,618 | 34; 34 | 2 of 2 | 107 + 97 |
| **150,000** | **147,196; 147,783** | 64; 47 | 2 of 2 | 81 + 84 |
| 175,000 | 172,040; 172,106 | 108; 69 | 1 of 2 | 69 + 75 |
| 200,000 | 195,996; 196,365 | 151; 136 | 0 of 2 | 60 + 70 |

The third round is left out of the table. Its CPUs waited 811 s for the host, against 3 and 4 s in the others. It missed the limits at
every rate, and from 150,000/s on the hot show fell to between 270 and 12,176/s.

The hot show alone (`--hot-share 1`):

| Offered/s | Purchases/s | Worst p99, ms | Within the limits | Server + client CPU, µs |
|--:|--:|---|---|---|
| 50,000 | 47,919–48,088 | 32; 39\*; 159\* | 2 of 3 | 78–85 + 74–97 |
| 70,000 | 65,462–66,519 | 36; 631\*; 330\* | 1 of 3 | 61–67 + 66–93 |
| **85,000** | **79,776–79,980** | 49; 43; 49 | 3 of 3 | 56–60 + 64–68 |
| 105,000 | 97,243–97,772 | 109; 71; 63 | 2 of 3 | 56 + 66 |

\* The CPUs waited 158 and 309 s for the host in these rounds, and under 1 s in all others.

So the ordinary application makes about 147,000 purchases/s within the limits, half of the tuned figure, and 80,000/s on the hot show alone.
