# The baseline

Tag `baseline` is commit `e7587da`, the first that runs the on-sale end to end on separate processes.
Later versions are timed alternately against it; see [docs/performance.md](../docs/performance.md).

    tagstore bench onsale --rate RATE --duration 6s [--nodes 12]

The machine had 32 virtual AMD EPYC cores and ran nothing else. Each row is the range of three runs in
`decide` style (5 s each at 1,000/s). No run had a violation.

| Offered/s | Nodes | Purchases/s | Hot purchases/s | Hot p99 ms | Other p99 ms | Server + client CPU µs per purchase | Runs within the limits |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1,000 | 3 | 970–1,004 | 166–169 | 13–47 | 10–16 | 3,796–3,951 + 1,705–1,861 | 3 |
| 1,000 | 12 | 965–989 | 158–177 | 23–53 | 13–19 | 9,701–9,779 + 2,186–2,385 | 3 |
| 10,000 | 3 | 9,862–9,869 | 1,643–1,680 | 25–35 | 20–34 | 837–845 + 602–659 | 3 |
| 25,000 | 3 | 24,534–24,658 | 4,118–4,194 | 28–50 | 25–42 | 358–375 + 281–306 | 3 |
| **50,000** | 3 | **49,058–49,202** | **8,251–8,314** | 33–86 | 29–65 | **209–216 + 154–158** | 3 |
| 100,000 | 3 | 98,054–98,607 | 16,438–16,552 | 97–260 | 41–195 | 125–128 + 80–86 | 1 |

The highest tested rate within the limits in every run is 50,000/s; the limit lies near 100,000/s.
Purchases are about 2% below arrivals because some repeat customers are refused.

CPU per purchase falls as the rate rises, because batches grow. Compare it only at equal rates.

## What measuring found

After a paused sequencer leader resumed, reads stalled for 5 s or more in 3 of 10 runs on a busy machine.
The resumed voter answers every queued heartbeat, one per ReadIndex, and Raft resent up to 1 MiB of
entries for each answer: 1,000 messages for 1,000 answers in a unit test. Commit `32cc423` limits that
rate. The stall then occurred in none of 18 runs. No profile of a stalled leader was captured, so the
cause is inferred.
