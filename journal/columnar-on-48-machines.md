# The columnar write path on 48 machines

## Questions

On one machine, 24 storage nodes of [the slice](columnar-epochs.md) stalled at 330,000 purchases/s after about 20 s. They shared one disk and 32 threads with the clients,
so that machine cannot tell a shared resource from a fault of the design, and its disk cannot hold a ten-minute run.

1. Does the stall also occur when each node has its own disk and cores?
2. Does the peak hold for ten minutes, and which role's cost drifts?
3. Which role saturates first at 600,000/s?

The target names 48 machines of 2 cores, so no smaller cluster answers the second question.

## The slice (7eb12e69)

48 virtual machines of 2 cores in three zones: 24 store, 19 are gateways and 5 vote. 16 client machines have 4 cores each. TLS, default settings, 310,000 arrivals/s, one run each.
The round trip is at least 2 ms, and traffic passes through tunnels that use the machines' own cores. Processors differ by up to a factor of two between machines.

| Style, length | Purchases/s | p50, p99 of other shows, ms | Failed calls | Server µs | Check |
|---|--:|--:|--:|--:|---|
| `totals`, 600 s | 300,700 | 52, 301 | 190,058 | 70 | 180 million events, no violation |
| `decide --trust-peers`, 30 s | 304,300 | 75, 2,007 | 38,619, all in the first 6 s | 74 | No violation |

**The stall was the shared machine.** The rate holds for ten minutes, where 51206d2 failed calls from second 213 on and fell to 262,000/s. **The latency limit is missed.** In the `totals` run:

| Median machine, in cores | Second 70 | 320 | 580 | 51206d2, second 20 |
|---|--:|--:|--:|--:|
| Storage: whole machine | 0.70 | 0.76 | 0.78 | 1.3 |
| Storage: the node's process | 0.46 | 0.52 | 0.53 | |
| Gateway: whole machine | 0.78 | 0.75 | 0.76 | 1.1 |
| The leader's loop | 0.50 | 0.46 | 0.62 | |
| Mean epoch, check and commit stage, ms | 8, 14, 18 | 9, 14, 15 | 8, 14, 27 | |
| Most time that the host took from a client machine | 1.9 | 2.4 | 2.6 | |

- No server is near saturation. Each client process has a sixteenth of the arrivals, so one client machine that loses half its cores decides the p99. The report could not show that, and now has each process's latencies.
- The failed calls fall into seconds 300 to 302, 383 to 384 and 393 to 394. Their cause is not known.
- A purchase's mean is 40 ms in the servers, of which about 8 are round trips. The intervals were chosen for servers without slack.
- Storage drifts by 15%, all in the index: lookups double, and merges of runs begin.
- A seventh of the storage time serves the four followers. Each member of a group decodes the whole log, so that cost grows with the square of the rate.
- The first 5 s of each run have a p99 of about 1 s.

The trial at 620,000/s did not start, because the check of the one before it overran its slot.

## Questions for the complete path

Latency depends on packets that cost processor time and on machines that stall, and one machine has neither.

1. Do scrub, reclaiming, erasure and the read pool keep the slice's cost?
2. Do shorter epochs, earlier writes or a leader without relays lower the p99, now that the servers have slack?
3. Which role saturates first at 620,000/s?

## The complete path (cd1378d3)

Other machines of the same kind. `totals`, 25 s on a new cluster each, in this order; the constants were overridden in a temporary build. No run had a violation.

| Run | Purchases/s | p50, p99 of other shows, ms | p99 of the median client process | Server µs | Mean epoch, check, quorum, commit, ms |
|---|--:|--:|--:|--:|---|
| Defaults | 296,000 | 49, calls fail | 106 | 67 | 9, 15, 3, 15 |
| Frames every 0.7 ms instead of 1.3, writes after 3 ms or a quarter of the lanes | 301,900 | 69, 430 | 164 | 76 | 7, 15, 7, 33 |
| Those writes, and no relays | 299,000 | 64, calls fail | 179 | 70 | 10, 19, 13, 20 |
| Defaults | 302,200 | 46, 112 | 93 | 65 | 9, 15, 2, 10 |
| Defaults, 620,000/s for 20 s | 608,900, all answered | 78, 582 | 154 | 46 | 10, 21, 1, 31 |

- The complete path costs no more than the slice.
- The guess that slack would pay for shorter intervals was wrong, as far as one run each can show. Both variants were slower, and the constants stay.
- In both runs with failed calls, exactly one client process had them, and the host had taken 2.3 to 2.6 of its machine's 4 cores.
- At 620,000/s the leader is the first limit: its loop is 79% busy, while storage machines and gateways use 0.9 cores.

## Questions for the last run

1. Does the peak hold the limits once the client machines are chosen for little stolen time? That needs a few spare ones.
2. Does the complete path hold ten minutes, with its scrub, reclaimer and paced merges?

## Chosen client machines (8059709b)

A probe of 8 s found 0 to 0.44 stolen cores on 22 client machines, and the 16 with at most 0.03 generated the load.

- Purchases then meet the limits in every window of both `totals` runs, and **hot refusals do not**. Their median is 74 ms against 39, because a refusal takes two requests:
  the append whose limit fails, and the check that fences its key. Untried: let the first request's verdict fence the key, since it already has all totals.
- In ten minutes, storage went from 0.43 to 0.47 cores between seconds 70 and 580, and gateways from 0.33 to 0.32. Half of the seconds had a p99 over 100 ms.
  41,046 calls failed, in seconds 210 and 211, for an unknown reason. The leader was handed over twice under load, and clients were moved from slow gateways four times.
- That run's log was not checked: the script stopped the servers too early.

## Questions about failures at the peak

One machine cannot run 24 storage nodes at the peak beside their clients, and has no host that stalls a single role.

1. What does a zone's pause of 60 s cost at the peak, and which role limits the catch-up?
2. Which error do the bursts of failed calls have, and what do the nodes log in those seconds?

## Failures at the peak (dab5780a)

`totals`, one run each, no violation. The hosts were busier than before: they took 0.1 to 0.4 cores from the median server, and over half of the worst machines.

| Zone paused from second 20 to 80 | Second 8 | 60 | 95 | 115 |
|---|--:|--:|--:|--:|
| Mean check, quorum and commit stage, ms | 23, 8, 18 | 38, 24, 22 | 36, 48, 19 | 35, 46, 33 |
| Median storage machine, cores | 0.66 | 0.72 | 1.17 | 0.78 |

- 3.3 million calls were `overloaded` and 12,597 `outcome_unknown`, in every second from the pause to the end. The mean rate was 279,000/s.
- The catch-up was over within 35 s in most sets. The quorum stage stayed long, and one starved client never recovered: it used 2 cores for a fifth of its traffic.
- In 330 s without a fault, 191,000 calls failed, all in the one client whose host took half of its cores. The error is the client's own `overloaded`, and the burst began with a leader's handover.
- The commit stage took 12 ms before followers began to relay, and 18 to 38 ms afterwards, while their hosts took up to half of their time.

## Questions for one-request refusals, routers and runs

1. Do the limits hold at the peak, and through a zone's pause, with refusals in one request and without follower relays?
2. Which role limits 1,000,000/s on 96 machines, where blocks pass through routers? No smaller cluster has routers under such a load.

## One-request refusals, runs and smaller blocks (8af10761)

One run each, with 16 of 22 client machines chosen for little stolen time. No violation. The 96 machines had five voters of 8 cores, 56 client processes, and routed epochs.

| Run | Purchases/s | p50, p99 ms | Failed calls | Server µs | Disk bytes | Epoch, check, quorum, commit ms |
|---|--:|--:|--:|--:|--:|---|
| `totals`, 25 s | 302,100 | 44, 155 | 0 | 64 | 1,288 | 9, 16, 1, 8 |
| `totals`, 110 s, a zone paused for 60 s | 305,600 | 55, 239 | 0 | 62 | 1,348 | 11, 18, 17, 10 in the pause |
| `decide`, 25 s | 301,000 | 87, 453 | 19,482 | 68 | 1,285 | 9, 16, 2, 12 |
| `totals`, one show | 299,600 | 44, 211 | 0 | 63 | 1,222 | 9, 15, 1, 8 |
| `totals`, 620,000/s | 601,200 | 57, 6,914 | 0 | 48 | 1,318 | 10, 22, 5, 11 |
| 96 machines, 1,030,000/s | 1,010,100 | 99, 602 | 47,604 | 56 | 1,373 | 11, 49, 10, 14 |
| 96 machines, 1,500,000/s | 1,200,400 | 322, calls fail | 3,053,557 | 58 | 1,348 | 12, 95, 34, 22 |

- Refusals are now as fast as purchases. The leader's loop is 24% busy at the peak and 34% at 620,000/s, but 62% in the `decide` style, whose chains form no runs.
- The choice of client machines did not last: one that passed the probe lost 2 of its 4 cores a minute later. At 620,000/s its two processes had a p99 of 7 to 9 s, and the median process 113 ms.
- The check is the longest stage, and routers triple it. No machine was saturated at 1,030,000/s.

## Questions for hedges at the quorum and direct epochs on 96 machines

The models predict a shorter check stage, shorter transit in the `decide` style, and that 48 storage nodes are faster without routers. Do machines with real stolen time agree, and does the smaller balancer still leave slow gateways?

## Hedges at the quorum and direct epochs (1a8b00cf)

One run each, of 20 to 25 s, with chosen client machines. No violation, and only the `decide` run had failed calls (3,000).

| Machines, style | Purchases/s | p50, p99 ms | p99 of the best and the median client process | Server µs | Epoch, check, quorum, commit ms |
|---|--:|--:|--:|--:|---|
| 12, `totals` | 157,000 | 64, 197 | 180, 187 | 40 | 5, 12, 15, 33 |
| 24, `totals` | 302,000 | 55, 218 | 110, 129 | 43 | 7, 15, 4, 15 |
| 48, `totals` | 302,300 | 57, 200 | 138, 146 | 61 | 10, 17, 9, 11 |
| 48 others, `totals` | 301,900 | 42, 248 | 65, 87 | 61 | 9, 13, 1, 7 |
| 48, `decide` | 301,800 | 70, 791 | 328, 338 | 66 | 9, 15, 1, 15 |
| 96, `totals` | 1,010,800 | 90, 578 | 309, 336 | 54 | 18, 35, 28, 15 |

- Direct epochs on 96 machines are about as slow as routed ones, with the wait moved from the check to the epoch and the quorum.
- A starved storage node served the followers of its set, and a starved gateway kept its client. One client machine per run again lost half of its cores after passing the probe.

## Gateways that report their stalls (6450be2b)

The questions: do clients now leave starved gateways, does a zone's pause keep the limits with a sold-out show, and what do ten minutes cost? The round trip was at least 3 ms.

- In `totals`, 14 of 17 client processes had a p99 of 59 to 88 ms, and one had 467 ms. The first second again had 500 ms.
- In `decide`, the median fell to 60 ms and no call failed. The leader's loop is 76% busy there.
- The zone's pause itself kept the limits. The catch-up did not: it raised the median storage machine from 0.7 to 1.2 cores, and the check and quorum stages from 14 and 2 ms to 23 and 9.
  It took about 20 s where 60 are allowed, so a slower one is the next thing to try.

## The runs from 8af10761 to 6450be2b in one table

The p99 is that of the slowest class, in ms.

| Machines | Run | Commit | Purchases/s | p99 | Failed calls | Server µs |
|--:|---|---|--:|--:|--:|--:|
| 48 | Peak, `totals`, 25 s | `6450be2b` | 302,400 | 103 | 0 | 68 |
| 48 | Peak, `decide`, 25 s | `6450be2b` | 302,000 | 246 | 0 | 68 |
| 48 | Peak, `totals`, sold-out hot show, 110 s with a zone paused for 60 s | `6450be2b` | 255,500 | 172 | 0 | 71 |
| 48 | Peak on one show, `totals`, 25 s | `8af10761` | 299,600 | 226 | 0 | 63 |
| 48 | 620,000/s, `totals`, 25 s | `8af10761` | 601,200 | 7,307 | 0 | 48 |
| 24 | Peak, `totals`, 25 s | `1a8b00cf` | 302,000 | 220 | 0 | 43 |
| 96, with five voters of 8 cores | 1,030,000/s, `totals`, 25 s | `1a8b00cf` | 1,010,800 | 827 | 0 | 54 |

- While the zone was paused, the p99 of a second was about 60 ms. During the catch-up it was 110 to 210 ms for about 20 s, and all replicas were current 35 s after the return.
- At 620,000/s, one client machine lost half of its cores. The median client process had a p99 of about 115 ms.
- Six machines lost their power 13 times together and 11 times singly during `tagstore verify`, at `6480cd03`.
- Ten minutes of `totals` at `6450be2b` made 301,045/s at p99 94 ms without a failed call. 92 of 591 windows missed the limit, the worst at 1.5 s, and the cost per purchase rose by about 11%.

[Where the time goes](time-breakdown.md) continues this record.
