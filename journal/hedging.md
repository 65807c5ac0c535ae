# Hedging lookups

## Problem

With a storage node stopped under load, the longest gap between hot commits was 79 to 122 ms, against a target of 100.
A chain commits in order, so one lookup at the stopped node holds all of it. That lookup waited for four times the
usual latency, and the node was tried again every 250 ms until the map marked it down.

The measurement was also wrong: it took the longest gap of the whole run. In one run of the old hedging at 200,000/s that was 165 ms,
in the cold start, and the longest after the fault was 42 ms. `scripts/measure.py` now counts from the fault on.

## Options

Single runs on a shared machine.

| Policy | Gaps over 30 ms after the fault, at 200,000/s | Hedges in 6 s without a fault, at 280,000/s | Bytes between nodes per purchase |
|---|---|--:|--:|
| Hedge after four times the latency; one late lookup avoids its peer for 250 ms | 8, up to 42 ms | about 17,000 (an earlier run of 9 s, scaled) | 707 |
| Also hedge when a peer has answered nothing for the latency plus 15 ms, and avoid it until it answers a prepare. Avoid a slow peer only if the hedge won (`13ff0b2`) | 2, up to 34 ms | 14,476 | 738 |
| The same, with the longest recent silence, up to 40 ms, as a floor for that latency (kept) | not run | 4,500 | 704 |

The second policy took every wait for a core for a fault: at saturation it sent 11,000 hedges a second. With the third, the longest pause
at 280,000/s was 25, 32 and 41 ms in three runs.
