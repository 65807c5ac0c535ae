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

## One timeout

Those were two detectors with seven constants, and one average for all kinds of lookups. Replicas were ranked by their prepares alone, so two that stored
quickly but queued lookups for a second kept their share. Now each class of lookup has the timeout of RFC 6298, from `peerhealth`, counted from the send instead of
the wait for the epoch. Lookups count in a replica's rank, and one that loses to hedges is avoided for 50 to 800 ms.

On 48 machines that hedges 6,000 to 9,000 lookups/s at the peak, against about 150 before. The guess was that earlier hedges would shorten the tail.
They did not: with the floor of the timeout changing every 2 s within one `decide` run at 280,000/s, the median p99 of 28 seconds each was 134 ms at 8 ms, 142 at 15 and 130 at 50,
and within 4 ms after removing the trend. The floor of 15 ms stays because it bounds the pause that a stopped replica causes. The new ranking was not timed alone.
The code did not shrink: hedging and health went from 204 to 198 lines, and `peerhealth` adds 116.
