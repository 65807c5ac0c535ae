# The last figures of the record write path

These were the manual's figures before the [columnar path](columnar-epochs.md) replaced that one.

## Performance

Figures for one machine, each beside its target. `tagstore bench --help` defines the workloads, the latency limits and the
answer checks. No run on this page had a violation.

### Method

The machine is virtual, with 32 AMD EPYC cores, 125 GiB and one disk (fsync usually 0.2 to 0.9 ms). Clients and servers share it, and it
runs nothing else. Unless stated, the cluster has 3 nodes, 64 partitions, 3 replicas, fsync and default settings, and the style is `decide`
with 16 client processes. The client is the ordinary application of the manual, without tuning. A p99 is that of the slowest class.

**All `decide` figures here are those of [`TrustsPeers`](../docs/decisions.md#routing): add `--trust-peers` to their commands.**
The default is [much slower](#comparison-with-the-previous-release) on an item that many processes write.

- A range covers **all three runs** of a set. Variants in one set run alternately.
- Each run starts on a new cluster. The first second, with cold caches, counts.
- A new virtual machine is slow when it first touches memory, so a discarded run precedes each set.
- The host has other tenants. Near the machine's capacity, the result depends on the CPU time that they take. They took a sixth of the machine in the second run of the `limit`, hot-show and mixed-writer rows.
- Over 2% of on-sale arrivals are true refusals, so purchases stay below the offered rate.
- Long runs are bound by the disk: at 300,000 purchases/s the three nodes write 340 MB/s, and up to 510 MB/s during index merges.
- The `stop-` scenarios run nine nodes with one role each. At second 5 one gets `SIGSTOP`, so its connections stay open. `kill-owner`
  sends `SIGKILL` to the client process with the most CPU time. `catch-up` kills one of three nodes at second 5 and restarts it 20 s later.
- `large-store` first stores 100 million **small** events, with two tags and no data.

In the table, `bench` is `bin/tagstore bench`, from `go build -o bin/tagstore ./cmd/tagstore`, and `measure.py` is in `scripts/`.

### Figures

Rows marked † were measured before `6f562e1`, and those of them in the `decide` style with a tuned client. The peers' rows aside, the others
are from `5746641`, or from the commit that they name.

| Measurement | Command | Target | Result |
|---|---|---|---|
| On-sale, near the highest rate within the limits | `bench onsale --rate 240000 --duration 10s` | 300,000, then 500,000 purchases/s, for 60 s | **Missed**: 234,781–235,630/s at p99 89, 124 and 101 ms |
| On-sale in the `limit` style | `bench onsale --style limit --rate 310000 --duration 10s` | the same | **Missed**: 304,544/s at p99 46 ms; 245,119/s with 12% unanswered; 304,143/s at p99 489 ms |
| On-sale with 100 processes † | `bench onsale --rate 310000 --duration 10s --processes 100` | | 227,027–304,213/s, outside the limits |
| CPU per purchase | the first row | 50 µs on the servers | **Missed**: 50–51 µs, and 49–50 µs on the clients |
| Server CPU at 1,000/s | `bench onsale --rate 1000 --duration 4s` | 1 core | **Missed**: 3.1–3.3 cores |
| One hot show | `bench onsale --hot-share 1 --rate 110000 --duration 8s` | 100,000/s at p99 100 ms | **Missed** twice: 91,902 and 70,118/s; 103,114/s at p99 60 ms |
| One hot show in the `limit` style † | `bench onsale --style limit --hot-share 1 --rate 55000 --duration 10s` | 50,000/s at p99 100 ms | 53,284–53,504/s at p99 10–13 ms |
| 60,000 seats, 200,000 buyers/s, `d33556e` | `bench onsale --hot-share 1 --rate 200000 --seats 60000 --duration 5s` | Sold out exactly | Every buyer got a checked answer; p99 247–309 ms for purchases, 202–266 ms for refusals |
| Hot tag with mixed writers | `bench contention mixed-writers --duration 8s` | 90% of 50,000/s; p99 150 ms; 20 commits/s for the retry loops | 49,230–49,658/s; p99 122, 537 and 92 ms; 24, 7 and 32/s: **missed** once |
| Hot tag behind a load balancer, `113a189` | the same with `load-balancer` | 80% of 50,000/s | 49,816–49,863/s at p99 26–28 ms |
| Hot tag in a rolling restart, `113a189` | the same with `rolling-restart` | the same | 49,780–49,852/s at p99 38–43 ms; worst second 48,481 |
| Hot tag in a rolling upgrade, `113a189` | the same with `rolling-upgrade` | the same | 49,796–49,896/s at p99 56–76 ms; worst second 48,631 |
| Owner replaced, 10 million events, `113a189` | `bench contention owner-replaced` | the same | 49,548–49,578/s from the restart on; worst second 48,214. The whole run, which begins with a cold read, **misses** the limits: 18–19% of arrivals got no answer |
| Hot tag from TypeScript | [workers.md](workers.md#measurements), which names the commit | 20,000/s with `decide`, also with 80,000 seats; 50,000/s with limits | The rates are met. Without seats, p99 **missed** 100 ms in 1 of 3 runs |
| Storm, `7e48517` | `bench storm --rate 50000 --duration 6s` | 80% of a lone writer's rate; others' p99 at most 1.5 times its calm value | 92–98%; 1.49, 1.53 and 1.66 times: **missed** twice |
| Unique tags, `7e48517` | `bench unique --rate 510000 --duration 8s` | 300,000/s | 508,566–508,998/s at p99 29–44 ms |
| Peers, unique tags, 3 s | [`comparison/`](../comparison/README.md) | | One node: Valkey 9.1 258,626–269,320/s, PostgreSQL 18 161,055–172,764/s. Three replicas: etcd 3.7.5 88,985–99,339/s, NATS 2.15.3 65,048–66,024/s |
| Peers, on-sale with the rules on the server, 3 s | the same | tagstore at 4 times the best peer | **Missed**. One node: Valkey 86,266–123,447/s, PostgreSQL 49,277–61,753/s |
| Sequencer alone, at a load average of 100 | `GOMAXPROCS=8 go test ./internal/cluster/sequencer -run '^$' -bench Commit/batch=512 -benchtime 6000000x` | 3,000,000 requests/s of at most 100 bytes | **Missed**: 999,000–1,501,000/s; 75 bytes |
| Storage node lost † | `measure.py stop-storage onsale --rate 310000 --duration 13s` | No failed request; no pause over 100 ms | None failed; pause 17–42 ms |
| Gateway lost † | the same with `stop-gateway` | Commits within 1 s; limits hold within 5 s | Pause 29–862 ms; limits after 2–3 s |
| Sequencer leader lost † | the same with `stop-leader` | the same | Pause 350–412 ms; limits after 2 s |
| Hot show's owner killed † | the same with `kill-owner` | Sales within 1 s | Pause 69–135 ms |
| Node returns under load, `limit` style (`decide` does not sustain the rate), `d34ebe7` | `measure.py catch-up onsale --style limit --rate 258000 --duration 46s` | Current within 20 s, while the limits hold | Current after 10.9–14.6 s at 254,772–254,872/s. Limits held in 2 of 3 runs; the worst second had p99 70–289 ms. 20–23 arrivals of each run got no answer |
| Overload † | `bench onsale --rate 900000 --duration 10s` | 90% goodput; bounded memory | **Missed**: 67–88%; at most 1,641 MiB per node |
| TLS † | `measure.py tls onsale --rate 200000 --duration 8s`, against `plain` | | About 5% more CPU; within the limits |
| 100 million events, one node † | `measure.py large-store` | Rate within 20%; 2 GiB; restart in 10 s | Median 9% lower; 1,987 MiB; 1.2 s |
| Idle append, Go client, `d33556e` | `bench breadth --rows idle` | 1.5 times its fsyncs and round trips | **Missed**: p50 1.9–2.2 ms, or 1.8–2.7 times |
| Replay † | `bench breadth --rows replay` | 2,000,000 events/s | Go client 3,810,000–3,920,000/s. **Missed** by plain gRPC (1,590,000–1,730,000) and HTTP (302,000–354,000) |
| 10,000 subscribers † | `bench breadth --rows subscribe` | p99 lag 100 ms | 43.5–44.3 ms |

![Commits per second against offered load in a storm](plots/storm.svg)
![Purchases per second around a fault](plots/faults.svg)

`scripts/plot.py` draws the plots from [plots/data.json](plots/data.json).

### Comparison with the previous release

`76334a0` and `0793b75` ran `bench onsale --duration 6s` alternately, three times each. Every answer agreed with the log. The hot show gets a sixth of the arrivals.
Latencies are in ms, and CPU is µs per commit on the servers.

| Flags | Figure | `76334a0` | `0793b75` |
|---|---|---|---|
| `--style limit --rate 200000` | Purchases/s | 196,936–197,266 | 196,902–197,259 |
| | p99 of the hot show; CPU | 26, 19, 18; 64–65 | 22, 21, 20; 66–67 |
| `--rate 200000`, now with `--trust-peers` | Purchases/s | 196,284–196,361 | 196,540–196,776 |
| | p99 of the hot show; CPU | 56, 73, 54; 58–61 | 72, 57, 51; 61–62 |
| `--rate 200000`, default | Purchases/s | 196,522–196,661 | **117,942–138,986** |
| | Of the hot show | 32,442–32,503 | **9,432–9,868** |
| | Calls that failed, of 1.2 million; CPU | 0; 60–61 | **103,703–248,123; 122–133** |
| `--rate 40000`, default | Purchases/s | 39,400–39,584 | 39,042–39,121 |
| | p99 of the hot show; CPU | 30, 29, 29; 185–190 | **377, 360, 410; 238–245** |

Earlier runs of the default at 200,000/s were worse while the host was busy. In the worst, most seconds had under 92,000 commits, and over 316,000 calls failed.

At 80,000/s, with all nodes down for 3 s, `76334a0` returned to 99% of its rate and 93–94% on the hot show, in three runs that alternated with `2a436a7`.
That commit's default makes 70,000–80,000/s, and often under half of the hot show's arrivals. It returned to 102–105% of what it had made, and to 109–148% on the hot show.
At `ac249e5`, accepted commands of that show waited for up to 15–25 s, and the nodes and the 16 clients together could exceed 10 GB.

## Separate machines

Figures for clusters with one node per machine, each beside its target. [performance.md](../docs/performance.md) covers one machine.
No checked run on this page had a violation.

### Method

The machines are virtual, with AMD EPYC cores, idle round trips of 2 to 5 ms, and fsyncs of 0.3 to 1.2 ms. Their network runs through
tunnels on their own cores, and stalls a busy link for about 130 ms every half minute. Their processors differ by up to a factor of 2, and
some lose a fifth of their CPU time to the host. Three sets of machines were used. In set C, one client machine lost over half of its CPU time.

- **Each figure is one run**, with TLS and default settings, on commit `5746641`. The `decide` style was that of `--trust-peers`.
- The load is `tagstore bench onsale --rate RATE --duration DURATION --style STYLE --processes COUNT`, with one process on each of 16 client machines of 4 cores, or 48 for 128 servers.
  [contributing.md](../docs/contributing.md#run-benchmarks) has the commands. Every run starts on a new cluster, and its first second counts.
- Servers have 2 cores. *Peak* is 310,000 arrivals/s on 48 of them, of which 301,000 to 305,000 are purchases.
- The latency limits are p99 100 ms and p99.9 1 s in every 10 s window. Latencies are p50 / p99 in ms, of the hot show's purchases.
- With 64 partitions at most 48 nodes store, 5 vote and 64 serve clients. Further nodes are spares, so they test membership, not capacity.

### Figures

**The cluster sustains the peak for ten minutes, but not within the latency limits.** In the `decide` style the slowest purchases wait for the hot chain's gateway
and for promo codes' locks. In the `limit` style, lookups become slower as the data grows. [journal/append-latency.md](append-latency.md) has the time per stage.

| Measurement | Set | Style | Target | Result |
|---|---|---|---|---|
| Peak, ten minutes | B | `decide` | 300,000/s within the limits | **Missed**: 301,039/s at 86 / 178, other shows 77 / 157. 178 of 186 million arrivals got no answer |
| The same | A | `limit` | the same | **Missed**: 300,902/s at 60 / 227. In the eighth minute, 91,419 arrivals were refused as overloaded. The follower's p99 lag was 5.5 s |
| Peak, 16 s, four runs | A, B | `decide` | the same | **Missed**: 303,029–303,139/s at p99 243–295, other shows 132–166; all answered |
| The same, three runs | C | `decide` | the same | **Missed**: 293,162–299,005/s; over 1% unanswered |
| Peak, 16 s | A; B; C | `limit` | the same | 303,297/s at 40 / 75, within the limits; **missed** at p99 102 (refusals) and 175 |
| 100,000/s offered, 16 s | A; B; C | `decide` | | 98,300/s at 50 / 79 and 52 / 85, within the limits; 60 / 118 |
| 3, 12 and 48 machines, at any latency; 90,000, 220,000 and 520,000/s offered | C | `limit` | Each step at 70% of linear | **Missed**: 73,820, 182,977 and 484,573/s, or 62 and 66% |
| 128 machines and 3 voters of 8 cores, 16 s; 1,030,000/s offered | all | `limit` | 1,000,000/s within the limits | **Missed**: 848,422/s, or 66% of linear; 16% unanswered. The 48 storage machines are saturated |
| The same; 700,000/s offered | all | `limit` | | 680,144/s at 110 / 1,417; 0.1% unanswered |
| The same; 600,000/s offered | all | `decide` | | 554,194/s; 5% unanswered. The hot show makes 63,000 of 100,000/s |
| All servers down for 3 s at peak | A; B; C | `decide` | 90% of the rate within 10 s of their start | The total after 6 s. The hot show after 9 and 8 s, and **13 s** in C |
| The same for 30 s | C | `decide` | the same | **Missed**: the total after 8 s, the hot show after 11 s |
| Leader paused at peak | A; B | `decide` | Commits within 1 s; limits within 5 s | Commits within 1 s. **Missed**: the former p99 after 6 and 10 s; in B, 146,213 arrivals were refused |
| `bench contention mixed-writers`, 48 machines | C | `decide` | 45,000/s; p99 150; 20/s for the retry loops | **Missed**: 33,511/s; p99 620–680 for the other writers; no commit for the loops |
| Disk per purchase, all replicas, after ten minutes | A; B | `limit`; `decide` | 1,300 bytes | **Missed**: 1,641 and 1,764 bytes |
| `tagstore verify` for 190 s on 5 machines without TLS; 10 power losses of one, and 3 of all | C | | No violation | None in 315,712 operations |

![Purchases per second against machines](plots/scaling.svg)

`6f562e1` loses throughput in overload, so its best rate may lie below the offered ones.

Not measured on this commit: gateways and storage machines that are lost, slow or returning; 3 machines of 8 cores and 12 of 4; 2 and 5 times the capacity.

#### Earlier releases

These runs precede `6f562e1`, used a tuned client, and have not been repeated.

| Measurement | Target | Result |
|---|---|---|
| 1,000 machines of 1 core, 3 nodes each | Forms in 60 s from a simultaneous start; 300,000/s; no violation under faults | **Missed**: about 70 s, and only with a staggered start; 47,542/s at p99 1.8 s. No violation in 18,202 operations |
| One billion events, 16 machines of 8 cores | | `bench unique` 798,125/s, against 792,355/s when empty; 1,596 MiB per node; ready 1.4 s after `SIGKILL`; a wiped node of 6.3 GiB rebuilt in 68 s |

A *power loss* drops unsynced writes. The billion events come from `go run ./scripts/fill -shared-tag`, and are **small**: one of 200,000 tags and no data.
