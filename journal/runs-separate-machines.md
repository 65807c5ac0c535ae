# Past runs on separate machines

These runs precede `6f562e1`, and used the tuned client ([ordinary-client.md](ordinary-client.md)). [runs-record-path.md](runs-record-path.md) has the
current figures. `scripts/plot.py journal/plots` draws the plots.

Figures from virtual machines with AMD EPYC cores, idle round trips of 2 to 5 ms, and fsyncs of 0.3 to 1.2 ms.
Their network runs through tunnels on their own cores, and stalls a busy link for about 130 ms every half minute. Their processors
differ by up to a factor of 2, and some lost a fifth of their CPU time to the host. **Each figure is one run.** No run had a violation.
[contributing.md](../docs/contributing.md#run-benchmarks) has the commands. Clients have their own machines.

## On-sale

Target: 300,000 purchases/s for ten minutes, 50,000/s on the hot show, at p99 100 ms in every 10 s window.
**The rates are met on 126 cores. The latency limits are missed**, mostly by the hot show.

    tagstore bench onsale --rate 310000 --duration 10m --buyers 400000000

`--buyers` departs from the standard workload, whose 2 million hot buyers can make only about 5 million purchases. Every arrival was answered.

| Server cores | Sequencer, storage, gateway machines (cores each) | Commit | Run | Purchases/s | Hot purchases/s | Hot p50 / p99 ms | Other p50 / p99 ms | Follower p99 ms | Sliding windows within all limits |
|--:|---|---|--:|--:|--:|--:|--:|--:|--:|
| **126** | 3 (4), 24 (3), 7 (6) | `a10e477` | 600 s | 305,125 | 51,264 | 52 / 152 | 46 / 85 | 266 | 409 of 591 |
| 216 | 3 (8), 24 (4), 12 (8) | `7bfc064` | 655 s, with the faults below | 304,964 | 51,214 | 57 / 211 | 50 / 88 | 192 | 359 of the first 591 |
| 128 | 16 (8) with default roles | `ab04e8a` | 120 s | 306,228 | 51,575 | 47 / 549 | 42 / 87 | 573 | 64 of 111 |
| 80 | 3 (8), 3 (8), 4 (8) | `ab04e8a` | 30 s | 305,757 | 51,510 | 52 / 183 | 50 / 504 | 2,343 | |
| 24 | 3 (8) with default roles | `ab04e8a` | 20 s | 303,456 | 50,967 | 122 / 395 | 102 / 451 | 1,434 | |

Ten minutes store 183 million purchases of 2,112 bytes over all replicas. A machine had 24 GB of free disk, hence the 24 storage machines.
No node exceeded 1,674 MiB of its 2,048.

![p99 latency during ten minutes on 126 cores](plots/scale-latency.svg)

## Losing machines

After ten minutes of the run on 216 cores, three machines were cut off in turn, silently and permanently. No request failed, and the slowest answer took 1.6 s.

| Lost | Thousand purchases in the worst second | Worst p99 of a second | p99 afterwards |
|---|--:|--:|--:|
| Storage machine | 300 | 86 ms | unchanged |
| The hot owner's gateway | 263 | 807 ms | 88–124 ms after 3 s |
| Sequencer leader's machine | 188 | 737 ms | 89–121 ms after 3 s |

The limit of 100 ms therefore did **not** hold again within 5 s. Pauses shorter than a second were not measured.

![Purchases per second](plots/scale-fault-rate.svg)
![p99 latency per second](plots/scale-fault-latency.svg)

## Scaling

Default roles, runs of 10 to 20 s at `9c54195` (three 8-core machines: `ab04e8a`). These are rates at or near saturation, outside the latency limits.
Target: 70% of linear until 300,000/s is passed.

| Machines | 8 cores: purchases/s (offered) | 2 cores: purchases/s (offered) | 2 cores: `unique`, closed loop |
|--:|--:|--:|--:|
| 3 | 303,456 (310,000) | 57,298 (110,000) | 119,741 |
| 12 | 489,658 (500,000) | 156,556 (250,000) | 353,888 |
| 48 | 492,551 (500,000), at p99 114–162 ms | 245,504 (250,000); 113,003 (400,000) | 473,221 |

Three 8-core machines already pass that rate. With 2 cores, unique appends pass it at 74% of linear, but purchases **miss** the target: 68% of linear at 12 machines,
and 27% at 48, where the sequencer leader's loop is 86% busy and overload halves the goodput. Give the voters at least 4 cores.

## Power loss

`tagstore verify --endpoints ...` ran for 200 s against 5 machines at `a10e477`, during 14 power losses of all machines and 11 of one.
A power loss drops unsynced writes. Its 226,822 operations had **no violation**.

## 1,000 one-core machines

982 server machines ran 3 nodes each, with `--memory 512MiB` and default roles; 18 ran clients. Commit `08b20f6`.
With 64 partitions, 48 nodes store, 5 vote and at most 64 serve clients. The rest are spares, so this tests membership, not capacity.

| | Result |
|---|---|
| Time to form | About 70 s: `init` on 300 nodes, then 2,646 more started over 45 s with 40 different seeds |
| Starting all at once with 3 seeds | **Failed**: the seeds' machines became unreachable, and `init` timed out. Later commits pace discovery, which is tested at this size only in simulation |
| Idle CPU | 1.1% of a core for the median of 390 sampled nodes; 11% and 198 frames/s for the leader |
| Leader at 10,000 purchases/s | 26% of a core, 690 frames/s |
| Highest rate tried | 47,542 purchases/s of 50,000 offered for 15 s, all answered; p99 1.7 to 1.8 s |
| `tagstore verify` while a storage machine and the leader's lost power, and another was paused | 18,202 operations, no violation |

## One billion events

Four `go run ./scripts/fill -shared-tag` processes stored 1,000,000,000 events in 244 s, on 3 sequencer, 9 storage and 4 gateway machines of 8 cores, at `ab04e8a`.
They are **small**: one of 200,000 tags and no data, 250 per append. A billion purchases would have far more distinct tags and keys.

| | Result |
|---|---|
| `bench unique`, closed loop, 10 s | 798,125/s, against 792,355/s on a new, empty cluster |
| Peak memory of a node | 1,596 MiB of the configured 2,048 |
| Disk, all replicas | 60 bytes per event, including the 8 million appends of that run |
| Restart after `SIGKILL`, until ready | 1.4 s, with the page cache intact |
| Rebuilding a wiped node of 6.3 GiB, without client load | 68 s |

## The third release on 48 small machines

Single runs, on commits from `8f24400` to `2fe510d`.

| Measurement | Style | Target | Result |
|---|---|---|---|
| Peak, ten minutes | `limit` | 300,000/s within the limits | **Missed**: 277,675/s, 43,407/s hot; 13.2 million of 186 million arrivals unanswered. It held 302,000–306,000/s for 4 minutes, while the median p99 of a second rose from 115 to 221 ms. Then the lookups of one replica set saturated |
| Peak, 20 s | `decide` | the same | **Missed**: 273,626/s, 39,303/s hot; 585,561 arrivals unanswered. From second 8 on, the p99 of a second was 226–385 ms over all shows. Another run made 150,895/s |
| 220,000/s offered, 20 s | `decide` | | 209,730/s; 125,679 unanswered. From second 10 on, 134–193 ms |
| 50,000/s offered, 20 s | `decide` | | 49,171/s at 52 / 100; other shows 58 / 136 |
| 420,000/s offered, 12 s | `limit` | | 408,726/s at 94 / 430; all answered |
| Highest rate on 3, 12 and 48 machines, at any latency | `limit` | Each step at 70% of linear | **Missed**: 74,758, 165,971 and 408,726/s, or 56 and 62%. `6f562e1`: 44,465, 84,283 and 157,788/s |
| Storage node lost at peak | `limit` | No failed request; no pause over 100 ms | None failed, and p99 did not change. Pauses were not measured |
| Gateway lost at peak | `limit` | Commits within 1 s; limits within 5 s | Worst p99 676 ms; former p99 after 3 s |
| Leader lost at peak | `limit` | the same | None failed; worst p99 1.4 s; former p99 after 7 s: **missed** |
| Gateway, then leader, 100 ms slower at peak | `limit` | Limits within 5 s | None failed; p99 at most 230 ms after 2 s and 5 s |
| Storage node returns after 35 s at peak | `limit` | After 60 s down, current within 60 s while the limits hold | **Missed**: its lag fell from 11.3 to 1.8 million, but it was not current 42 s later. None failed; p99 190–720 ms |
| Disk per purchase, all replicas, 24 storage machines | `limit` | 1,300 bytes | **Missed**: 1,610–1,680 bytes |

## The leader's machine decides the peak

With the code of `d33556e` and shortly before, `decide` at 310,000/s depended on little but the machine of the leader.

| Leader | Its loop is busy | Purchases/s |
|---|--:|--:|
| On a quiet host | 0.17 in the `limit` style | 301,000 to 306,000 |
| Ordinary | 0.75 | 294,000 |
| Losing 7 to 11% of its processor time to the host | 1.0 | 218,000 and 237,000 |

At the start of this work, `ead39c6` made 211,000/s on the second and third rows' set of machines, 28,000 of them on the hot show.
So a saturated leader now costs the hot show more than it did. Slow commits stretch the holds of promo locks, and the cuts that follow waste further leader time.
Locks take about 30% of that loop. Next: move the lock table to a follower, and choose voters by speed among all machines, not only the leader among the voters.

Wrong guess: that the hot owner's processor was the main limit. It carried 50,000 decisions/s whenever commits were prompt.
Five machines of the test cluster vanished during the last runs. Two of them were lost during the ten-minute runs that docs/scale.md reports.
A second ten-minute `decide` run lost a client machine, and was abandoned unchecked at 284,000/s with 1.7 million failures.

## Ten minutes at the peak

[runs-record-path.md](runs-record-path.md) has the runs of `5746641`. Shortly before it, three builds ran in turn on two sets of machines, for 16 s at 310,000/s.
Figures are the p99 of the hot show / of the others, in ms.

| Build | `limit`, A | `limit`, B | `decide`, A | `decide`, B |
|---|---|---|---|---|
| `d33556e` | 130 / 120 | 141 / 136 | unanswered / 322 | 373 / 627 |
| Current | 90 / 86 | 111 / 110 | 229 / 166 | 309 / 177 |
| The same without the client's pause, and with hedges after 40 ms | 84 / 86 | 123 / 119 | 230 / 184 | 336 / 226 |

We had suspected a regression, because the earlier code had a p99 of 90 to 100 ms in `limit` on nearly the same machines 90 minutes before. The machines had become slower.
So figures from different hours do not compare, and the third build was dropped.

- At 310,000/s the benchmark starts 17 processes by default. On 16 client machines, one then had two, and a hot owner there sold 32,000/s for two minutes. Later runs pass `--processes 16`.
- One client machine that lost 55% of its CPU time probably caused the failures in set C. It was not replaced before those runs.
- After the last arrival of the ten-minute `decide` run, about 500 commands finished over 10 s, and 178 never. No command had failed before. Processes close at that time, [which is the cause](stalled-owners.md#the-commands-that-finished-10-s-after-the-last-arrival).
- On 128 machines only 48 store, and those saturate first: 1.53 busy cores at 848,000/s, where the leader's loop is 77% busy. More storage machines need fewer frames per epoch, so two levels of fan-out come next.
