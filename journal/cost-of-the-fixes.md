# What the fixes since the sixth release cost

Three nodes and 16 client processes on one otherwise idle machine of 32 cores, without TLS: `tagstore bench onsale --style STYLE --rate 310000 --duration 10s`, `decide` with `--trust-peers`.
The commits alternated. Every answer was checked, and none was missing. The later commit also has the changes of [the time breakdown](time-breakdown.md), which probably explain the gain with totals.

| | `0b4a788c` | `bc950373` |
|---|---|---|
| `totals`: thousand purchases/s | 304.8, 304.7, 304.6 | 305.0, 304.8, 304.4 |
| p50, ms | 17.3, 15.7, 15.2 | 18.3, 16.6, 17.3 |
| p99, ms | 38, 31, 27 | 32, 27, 30 |
| Server µs | 32.6, 31.3, 31.2 | 25.2, 24.2, 24.4 |
| `decide`: thousand purchases/s | 303.2, 304.1, 304.2 | 304.0, 304.0, 302.1 |
| p99 of the hot show, ms | 165, 99, 96 | 92, 88, **320** |
| Server µs | 32.5, 32.5, 32.6 | 31.9, 31.8, 32.0 |

The cause of the run with 320 ms is unknown. `decide` is near this machine's limit at that rate.

`decide` again at `e4f41f89`, on a host that was busy during the first three of the six runs, in their order:

| Commit | Seconds that the cores waited for the host | Thousand purchases/s | p99 of the hot show, ms | Unanswered |
|---|--:|--:|--:|--:|
| `0b4a788c` | 630 | 208.2 | | 886,087 |
| `e4f41f89` | 319 | 227.9 | 6,062 | 0 |
| `0b4a788c` | 169 | 253.8 | | 60,942 |
| `e4f41f89` | 12 | 303.1 | 116 | 0 |
| `0b4a788c` | 1 | 304.4 | 99 | 0 |
| `e4f41f89` | 2 | 303.9 | 79 | 0 |
