# Past runs on one machine

These runs precede `6f562e1`, except those of the last two sections. [docs/performance.md](../docs/performance.md) has the current figures. The `decide` rows used a tuned
client that is now deleted ([ordinary-client.md](ordinary-client.md)), and the ratio of 12–15 to the best peer compared unequal
clients ([peer-comparison.md](peer-comparison.md)). The targets are those of that time.

Each figure stands beside its target. `tagstore bench --help` defines the workloads,
the latency limits and the answer checks. No run on this page had a violation. [runs-separate-machines.md](runs-separate-machines.md) covers separate machines.

| Target | Result | |
|---|---|---|
| On-sale: 300,000 purchases/s within the latency limits | 306,441–306,709/s at p99 30–36 ms on a quiet host | met there in 3 of 3 runs; **missed** in 5 of 6 on busier hosts |
| 50 µs of server CPU per purchase | 46 µs | met |
| One hot show: 50,000/s at p99 100 ms; 16 and 100 processes; `limit` style | 53,284–53,504/s at p99 10–42 ms | met |
| 2 million buyers, 60,000 seats | sold out exactly | met |
| Storm: 80% of a lone writer's rate | 71, 91 and 98% | **missed** in 1 of 3 runs |
| Storm: other appends' p99 at most 1.5 times its calm value | 1.31–1.35 times | met |
| Storm: commits/s level up to 100,000 attempts/s | 9% below the rate at 1,000 attempts/s | nearly level |
| Unique tags: 300,000/s, and 10 times the best peer | 304,694–304,886/s; 12–15 times | met |
| Sequencer: 1,500,000 requests/s of at most 100 bytes | 1,548,000–1,727,000/s; 85 bytes | met; rate **missed** on a busier host |
| Storage node lost: no failed request, no pause over 100 ms | none failed; pause 17–42 ms | met |
| Leader or gateway lost: commits within 1 s, limits and settlement within 5 s | pause 29–862 ms; limits after 2–3 s; slowest answer 1.7 s | met |
| Hot owner killed: sales within 1 s | pause 69–135 ms | met |
| Twice the capacity offered: 90% goodput, bounded memory | about 67–88%; 1,641 MiB | goodput **missed** |
| 100 million events: rate within 20%, 2 GiB, restart in 10 s | median 9% lower; 1,987 MiB; 1.2 s | met, with one node |
| Idle append: 1.5 times its fsyncs and round trips | 2.4–2.7 times | **missed** |
| Replay: 2,000,000 events/s | 3,810,000–3,920,000/s with the Go client | met; **missed** with plain gRPC and HTTP |
| 10,000 subscribers: p99 lag 100 ms | 43.5–44.3 ms | met |

## Method

The machines are virtual, with 32 AMD EPYC cores, 125 GiB and one disk (fsync usually 0.3 to 0.9 ms). Clients and
servers share the machine. Unless stated, the cluster has 3 nodes, 64 partitions, 3 replicas, fsync and default
settings, the style is `decide` with 16 client processes and the follower, and the commit is `a10e477`.

- A range covers **all three runs** of a set. Variants in one set ran alternately.
- Unless called *shared*, a machine ran nothing else. Its host had other tenants, and *withheld* is the CPU time that they took.
- **Runs are short**, 6 to 81 s, and start on a new cluster. The first second, with cold caches, counts.
- A new virtual machine is slow when it first touches memory, so a discarded run precedes each set except that of 81 s.
- Over 2% of on-sale arrivals are true refusals, more as the hot show's buyers reach six tickets, so purchases stay below the offered rate.

Commands use `bin/tagstore`, from `go build -o bin/tagstore ./cmd/tagstore`.

## On-sale

    tagstore bench onsale --rate 315000 --duration 30s

This load takes about two thirds of the machine's CPU, so **the result depends on the host's other tenants**. The table has every run of this
command at these commits. "None" means that over 1% of arrivals got no answer.

| Host, CPU withheld | Commit | Purchases/s | Hot purchases/s | Hot p99 ms | Other p99 ms | Server + client CPU µs | Runs within limits |
|---|---|--:|--:|--:|--:|--:|--:|
| A, at most 0.2% | `a10e477` | **306,441–306,709** | 47,846–47,858 | 34–36 | 30–33 | 46 + 21–22 | **3** |
| B, 0.2–6% | `a10e477` | 306,686; 304,350; 226,326 | 32,637–47,873 | 59; 1,606; none | 48; 451; none | 45–70 + 23–51 | 1 |
| B | `baseline` | 166,804–189,806 | 4,106–7,005 | none | none | 71–79 + 52–67 | 0 |
| C, 2–12% | `a10e477` | 306,383; 305,869; 291,187 | 39,824–47,850 | 93; 176; none | 65; 171; 3,965 | 45–48 + 26–30 | 0 |

On host B the median is **1.6 times** the baseline's, and 9.4 times on the hot show. In its worst run, some events reached the follower 74 s late;
the cause is unknown. A purchase takes about 1,000 bytes of disk and 700 bytes between nodes, over all replicas.

| Other settings | Commit | Purchases/s | Hot p99 ms | Other p99 ms | Runs within limits |
|---|---|--:|--:|--:|--:|
| `--rate 310000 --duration 81s` | `a2c0c65` | 293,087–293,644 | 47; 53; 180 | 31; 35; 165 | 2 |
| `--rate 380000 --duration 10s`, host B | `a10e477` | 373,170; 354,137; 349,389 | 50; none; none | 43; 1,106; 1,036 | 1 |
| `--rate 310000 --duration 10s --processes 100`, host B | `a10e477` | 304,213; 290,557; 227,027 | 350; 2,720; none | 79; 1,188; none | 0 |

Long runs are bound by the disk. The three nodes write 340 MB/s, and up to 510 MB/s with index merges, while this disk at times sustains under 400.

## One hot show

    tagstore bench onsale --hot-share 1 --rate 55000 --duration 10s [--processes 100] [--style limit]

Host B, promo codes in use. The target allows 1.1 executions per purchase.

| Style | Processes | Purchases/s | p99 ms | p99.9 ms | Executions per purchase |
|---|--:|--:|--:|--:|--:|
| `decide` | 16 | 53,327–53,491 | 29–31 | 40–47 | 1.000–1.001 |
| `decide` | 100 | 53,324–53,355 | 27–42 | 57–63 | 1.002–1.004 |
| `limit` | 16 | 53,284–53,504 | 10–13 | 15–20 | 1.000 |

Two million buyers for 60,000 seats (`--hot-share 1 --rate 200000 --seats 60000 --duration 10s`):
**exactly 60,000 seats sold** and every buyer answered, in each run. p99 was 55–77 ms for purchases and 31–186 ms for refusals.

## Storm

`tagstore bench storm --rate RATE --duration 6s`, at `ab04e8a`. The lone writer's own rate varied from 259 to 429/s.

| Attempts/s | Commits/s | Share of a lone writer's rate | Bystanders' p99 over their calm p99 |
|--:|--:|--:|--:|
| 1,000 | 282–324 | 77–109% | 1.01–1.06 |
| 10,000 | 320–326 | 82–107% | 1.15–1.23 |
| 50,000 | 302–304 | 71–98% | 1.31–1.35 |
| 100,000 | 287–296 | 78–91% | 1.26–1.63 |

## Unique tags and other systems

`tagstore bench unique --rate 305000 --duration 12s` commits **304,694–304,886/s** at p99 14–22 ms on host B, with 36–38 µs of server CPU each.

With 2,000 naive clients on one tag, tagstore commits 223–296/s and PostgreSQL 20–26/s. A lone writer is faster on the unreplicated
PostgreSQL: 812/s against 281/s. Those runs took 4 s, at `60a5315`, on a shared machine (load average 136).

## Sequencer alone

    GOMAXPROCS=8 go test ./internal/cluster/sequencer -run '^$' -bench 'Commit/batch=512' -benchtime 8000000x

At `64b491b`: **1,548,000–1,727,000 requests/s**, with the heap mapped in advance as in `serve`. The leader's one goroutine is the limit, at 0.54–0.62 µs
per request. A request takes 85 bytes; the leader sends another 21. On host C, six runs of 5,000,000 requests at `a10e477` and `155f44f` made 1,024,000–1,172,000/s.

## Faults

    scripts/measure.py stop-storage|stop-gateway|stop-leader|kill-owner onsale --rate 310000 --duration 13s

Nine nodes have one role each. At second 5 a node gets `SIGSTOP`, so its connections stay open, or the client process with
the most CPU time, taken to be the hot show's owner, gets `SIGKILL`. No command committed twice.

| Lost | Commit | Failed requests | Longest gap between hot commits after the fault | p99 in the fault's second | p99 under 100 ms after | Slowest answer |
|---|---|--:|--:|--:|--:|--:|
| Storage node | `7bfc064` | 0 | 17–42 ms | 37–54 ms | at once | 0.4 s |
| Gateway (12 s) | `a10e477` | 0 | 29; 33; 862 ms | 721–1,073 ms | 2–3 s | 1.7 s |
| Sequencer leader | `7bfc064` | 0 | 350–412 ms | 496–561 ms | 2 s | 1.3 s |
| Hot show's owner | `7bfc064` | 3.7%, the killed process's share | 69–135 ms | | | |

## Overload

`tagstore bench onsale --rate 900000 --duration 10s`, at `ab04e8a`, made 310,339, 400,789 and 406,138 purchases/s. Another machine kept up with 470,000 arrivals/s
in two of three runs, so the capacity is about 460,000/s and the goodput 67 to 88% of it. The load generator shares the CPU, and spends part of it on refused arrivals.

A node took at most 1,641 MiB. The hot show got 19,032–34,687 purchases/s, and the other shows' median latency was 3 to 5 s.

## TLS

`scripts/measure.py plain|tls onsale --rate 200000 --duration 8s`, on host C. TLS covers clients and, mutually, peers. It costs about 5% of CPU.
All six runs met the latency limits. Between machines TLS also turns compression off, which was not measured.

| | Purchases/s | Server CPU µs | Client CPU µs | Other shows p50 ms | p99 ms |
|---|--:|--:|--:|--:|--:|
| Plain | 196,613–196,911 | 69–73 | 36–37 | 17–19 | 31–39 |
| TLS | 196,837–196,978 | 71–74 | 37–39 | 18–19 | 34–37 |

## 100 million events

**One node**, on a shared machine, at `3d7c42b`, offered 520,000 arrivals/s for 6 s. `scripts/fill` stored the events, which are **small**:
two tags and no data. `scripts/measure.py large-store` does the same with three nodes. [runs-separate-machines.md](runs-separate-machines.md#on-sale) has runs that store 200 million purchases.

| Store | Thousand purchases/s | Server CPU µs | Peak MiB of 2,048 | Restart |
|---|--:|--:|--:|--:|
| Empty | 389; 464; 497 | 23–27 | 1,613–1,618 | 0.6 s |
| 100 million events | 389; 421; 463 | 27–33 | 1,931–1,987 | 1.0–1.2 s |

## Breadth

`tagstore bench breadth`, on host C. Rows are closed loops through one gateway, so a rate is not the cluster's capacity. CPU is per operation.

On a quieter host, at `ab04e8a`, an idle append took 1.9–2.3 ms, which is 2.4–2.7 times two fsyncs and four round trips. The three nodes share one
disk, so their fsyncs slow each other down.

| Row | In flight | Operations/s | Events/s | p50 ms | p99 ms | Server CPU µs |
|---|--:|--:|--:|--:|--:|--:|
| idle append: Go client | 1 | 269–453 |  | 2.17–3.68 | 2.93–5.02 | 6,030–9,780 |
| idle append: plain gRPC | 1 | 229–428 |  | 2.32–4.32 | 3.07–5.66 | 5,980–11,300 |
| idle append: HTTP | 1 | 222–357 |  | 2.78–4.48 | 3.73–5.63 | 6,840–11,700 |
| read: rare tag, Go client | 256 | 41,800–49,800 | 418,000–498,000 | 5.02–6.01 | 9.79–12 | 92–119 |
| read: rare tag, plain gRPC | 256 | 42,600–49,800 | 426,000–498,000 | 4.93–5.7 | 9.6–11.6 | 173–182 |
| read: rare tag, HTTP | 256 | 34,300–38,800 | 343,000–388,000 | 5.66–6.24 | 21.5–26.2 | 254–279 |
| read: huge AND rare tag | 256 | 25,600–28,000 | 256,000–280,000 | 9.02–9.92 | 14.8–15.6 | 135–147 |
| read: 1024 items | 4 | 107–110 | 1,090,000–1,120,000 | 35.3–36.4 | 47.9–52.7 | 38,700–40,900 |
| read: AND of common tags | 1 | 9.7–10.7 | 1,620,000–1,790,000 | 90.1–102 | 119–135 | 297,000–319,000 |
| read: last event of a huge tag | 256 | 94,100–97,700 |  | 2.56–2.67 | 4.7–4.86 | 34–35 |
| read: last event of a type | 32 | 12,300–15,500 |  | 2.05–2.64 | 3.5–3.63 | 152–180 |
| read: match-all, limit 100 | 32 | 4,530–4,800 | 453,000–480,000 | 6.43–6.85 | 11.7–12.3 | 1,170–1,230 |
| count: huge tag | 256 | 103,000–113,000 |  | 2.21–2.45 | 3.76–4.35 | 29–33 |
| count: type | 32 | 10,300–11,800 |  | 2.72–3.07 | 4.19–4.86 | 266–319 |
| count: AND of common tags | 1 | 25–26.9 |  | 36.9–39.7 | 44.3–47.1 | 134,000–144,000 |
| replay: Go client | 1 | 3.8–3.9 | 3,810,000–3,920,000 | 248–268 | 276–301 | 1,920,000–1,980,000 |
| replay: plain gRPC | 1 | 1.6–1.7 | 1,590,000–1,730,000 | 569–614 | 590–647 | 2,110,000–2,220,000 |
| replay: HTTP | 1 | 0.3–0.4 | 302,000–354,000 | 2,830–3,330 | 2,830–3,330 | 3,260,000–3,890,000 |
| replay: huge tag | 1 | 3.6–3.9 | 3,590,000–3,870,000 | 245–276 | 283–315 | 1,080,000–1,130,000 |
| replay: subscription | 1 | 3.1–3.3 | 3,130,000–3,250,000 | 309–319 | 324–346 | 2,220,000–2,230,000 |
| subscribe: 10000 filtered subscribers | 10000 | 9,820–9,890 |  | 10.6–10.8 | 43.5–44.3 | 600–632 |
| condition: recent after | 256 | 49,100–54,600 |  | 4.58–5.15 | 7.93–8.03 | 113–122 |
| condition: old after | 256 | 46,000–52,300 |  | 4.74–5.38 | 8–9.73 | 121–125 |
| condition: absent after | 256 | 46,100–51,700 |  | 4.83–5.47 | 8–9.34 | 123–129 |
| condition: 32 items, absent after | 64 | 11,900–12,500 |  | 4.99–5.18 | 7.49–8.77 | 508–511 |
| condition: 1024 items, absent after | 8 | 908–1,070 |  | 7.23–8.77 | 12–14.6 | 6,090–6,890 |
| condition: huge AND new tag, absent after | 256 | 44,800–46,600 |  | 5.41–5.54 | 8.13–10.4 | 127–144 |
| condition: AND of common tags | 256 | 46,200–50,800 |  | 4.96–5.41 | 7.55–9.28 | 113–140 |
| condition: type only | 256 | 44,200–45,900 |  | 5.5–5.54 | 8.1–13.3 | 129–142 |
| condition: type only, absent after | 64 | 11,600–12,800 |  | 4.89–5.41 | 8.38–9.41 | 486–568 |
| condition: match-all | 1 | 233–272 |  | 3.6–4.25 | 5.18–6.17 | 9,490–11,400 |
| append: Go client | 256 | 47,100–53,000 |  | 4.7–5.28 | 7.81–8.77 | 115–123 |
| append: plain gRPC | 256 | 30,400–44,900 |  | 5.47–8.1 | 10.6–15.4 | 218–251 |
| append: HTTP | 256 | 31,500–40,700 |  | 5.82–7.46 | 14.1–19.1 | 303–349 |
| append: 64 events | 64 | 8,110–10,200 | 519,000–655,000 | 6.01–7.58 | 11.9–14.4 | 936–1,060 |
| append: 4096 events | 4 | 220–269 | 899,000–1,100,000 | 14.5–16.9 | 24.3–35.8 | 31,800–37,700 |
| append: 64 B | 256 | 46,800–57,400 |  | 4.38–5.38 | 6.78–9.02 | 110–125 |
| append: 4 KiB | 256 | 30,900–40,600 |  | 6.17–8.19 | 10.6–13.3 | 176–211 |
| append: 64 KiB | 32 | 3,420–3,490 |  | 9.15–9.28 | 13.6–14.3 | 1,560–1,710 |
| append: 1 MiB | 4 | 206–237 |  | 16.2–18.8 | 29.2–32.4 | 26,200–31,100 |

## The third release against the second

"Previous" is `b08e98c`: the server and engine of `6f562e1` with the ordinary client. The two commits ran alternately. Latencies are in ms,
"∞" means that over 1% of a class got no answer, and CPU is µs per purchase on servers + clients.

`bench onsale --duration 8s` against `31f5010`. The host was busy: the CPUs waited 32, 271 and 99 s for it in the three rounds of the
previous release, and 149, 1 and 284 s in the current ones.

| Style, offered/s | Version | Purchases/s | p99 of each run | Runs within the limits | CPU |
|---|---|--:|---|--:|---|
| `decide`, 150,000 | previous | 147,100–147,656 | 63; 198; 65 | 2 | 65–78 + 82–85 |
| | current | 147,281–147,668 | 51; 53; 116 | 2 | 64–72 + 63–69 |
| `decide`, 220,000 | previous | 190,040–214,036 | 705; 3,883; 506 | 0 | 50–52 + 67–79 |
| | current | 201,803–216,429 | 130; 112; ∞ | 0 | 50–54 + 55–63 |
| `decide`, 310,000 | previous | 141,193–193,108 | ∞; ∞; ∞ | 0 | 46–65 + 82–111 |
| | current | 158,000–266,020 | ∞; ∞; ∞ | 0 | 41–57 + 53–84 |
| `limit`, 310,000 | previous | 114,661–304,194 | 1,020; ∞; 68 | 1 | 60–125 + 16–57 |
| | current | 291,535–304,545 | 934; 29; 115 | 1 | 51–53 + 15 |
| `limit`, 510,000 | previous | 78,704–149,028 | ∞; ∞; ∞ | 0 | 135–165 + 79–113 |
| | current | 248,541–396,586 | 6,357; 3,899; 8,651 | 0 | 48–59 + 13–18 |

Other commands against `7e48517`. The CPUs waited at most 29 s per round. Bold figures are worse than before.

| Measurement | Previous | Current |
|---|---|---|
| One hot show | 98,259–98,669/s; p99 56; 75; 79 | 98,501–98,822/s; p99 **109**; 58; 65 |
| Its CPU | 53–55 + 60–66 | 50–52 + 51–54 |
| Its peak server memory, MiB | 1,511; 1,510; 1,511 | 1,517; **3,551**; 1,524 |
| Idle append, p50: Go client | 1.85–1.96 | 1.79–1.94 |
| The same: plain gRPC; HTTP | 1.77–1.98; 1.83–2.11 | **1.97–2.08; 2.08–2.37** |
| Server CPU at 1,000/s | 3.2–3.3 cores | 3.1–3.3 cores |
| Other shows at 1,000/s: p50; p99 | 4.7–5.0; 9.5–9.9 | **7.3–7.9; 16–17** |
| Unique tags | 508,520–509,158/s; p99 19–46 | 508,566–508,998/s; p99 29–44 |
| Storm: share of a lone writer's rate; others' p99 over its calm value | 77–98%; 1.25–1.34 | 92–98%; **1.49–1.66** |

## Runs at `0d48f099`

The command is `scripts/measure.py tls onsale --style STYLE --rate RATE --duration 8s`, with `--trust-peers` for `decide`. Each commit used its own
binary and benchmark. A cell lists the runs in order, a p99 is that of the slowest class, and rates are thousands of purchases/s. No run had a violation.

Against `51206d2`, alternately. The CPUs waited 283, 290 and 1 s for the host in its rounds, and 634, 91 and 8 s in the current ones,
so only the third round compares the commits.

| Measurement | `51206d2` | `0d48f099` |
|---|---|---|
| `limit`, 310,000/s | 187, 194, 304; p99 ∞, ∞, 40 | 206, 304, 305; p99 ∞, 216, 30 |
| Its CPU; disk bytes | 51–54 + 24–33; 1,053–1,090 | 24–26 + 18–32; 752–802 |
| `decide`, 310,000/s | 113, 128, 269; p99 ∞, ∞, ∞ | 151, 304, 304; p99 ∞, 152, 153 |
| Its CPU | 47–57 + 50–97 | 31–38 + 45–64 |
| `totals`, 310,000/s | | 266, 305, 305; p99 1,892, 31, 32 |
| The same with 100 processes | | 46, 304, 304; p99 ∞, 71, 81 |
| Server cores at 1,000/s, 4 s | 2.6, 3.2, 3.3 | 2.9, 3.0, 3.2 |
| Idle append, p50 | 3.15, 2.32, 2.33 | 2.53, 1.90, 2.43 |
| `limit` under `taskset -c 0-4`, 6 s: the best of 85 and 110, or of 130, 160 and 190 offered | 78, 81, 102 | 153, 182, 180 |

Against `718ff05`, alternately; the CPUs waited at most 24 s per round. Its `decide` style has the tuned client.

| Measurement | `718ff05` | `0d48f099` |
|---|---|---|
| `limit`, 310,000/s | 272, 269, 278; p99 2,769, 3,178, 2,523 | 305, 305, 305; p99 31, 29, 30 |
| Its CPU; disk bytes | 76–79 + 21–23; 1,401 | 24–25 + 18–19; 796–814 |
| `decide`, 310,000/s | 302, 304, 303; p99 185, 151, 229 | 304, 304, 304; p99 134, 134, 122 |
| Its CPU | 46–47 + 31–32 | 31–32 + 46 |
| `totals`, 450,000/s | | 440, 441, 440; p99 58, 49, 61; CPU 23 + 25 |
| `totals`, 620,000/s | | 355, 487, 488; p99 ∞ |
| `--hot-share 1 --seats 60000 --rate 200000`, 5 s | | Exact; p99 27, 23, 25 |

`0d48f099` alone; the CPUs waited at most 27 s per round. The rows after the surges have no TLS.

| Measurement | Result |
|---|---|
| `totals`, 310,000/s, 60 s, one run | 306; p99 75, but 131 in the worst window; no failed call |
| `totals`, 450,000/s, 60 s, one run | 391; p99 over 1 s from second 38; 351,573 failed calls |
| `decide`, 310,000/s, 60 s, one run | 298; p99 over 100 from second 30, and 2,998 in all; 43,601 failed calls |
| `totals`, 450,000/s, 16 s, `--surge 2` | 378, 396, 382 during the surge; 15.8% hot |
| The same, `--surge 5` | 319, 319, 336; 15.8–15.9% hot |
| `decide`, 310,000/s, 16 s, `--surge 2` | 292, 306, 325; 10.9, 10.0, 9.8% hot |
| The same, `--surge 5` | 230, 240, 295; 5.6, 14.1, 15.5% hot |
| `bench storm --duration 18s` | 94, 92, 92% of a lone writer; bystanders' p99 1.70, 1.80, 1.56 times |
| The same with 3,008 HTTP clients | 67, 64, 72%; 1.62, 1.99, 0.28 times |
| One show from 8 processes | TypeScript 50,830–51,015/s at p99 26–39; Python 10,334–10,362/s at p99 15–16 |
| `BenchmarkTransfers`, totals (no check of the log) | 10,000/s at p99 4.5–6.0 |
| Folds, two runs: 8, 200, 20,000 accounts | 10,000/s at p99 73–77, 209–214, 20 |
| Retry loop, two runs | 1,036–1,048/s with 8 accounts; otherwise 10,000/s at p99 95–100 and 12 |
| `erasure`, 200,000/s | p99 24–26, and 22–23 without erasures; the longest took 85 ms |
| `measuresellout`, two runs each | Exact. 1% refunds: p99 18 and 7.4 s, 293,083 and 4,837 failed calls. 20%: 10 and 13 s, 26,116 and 2 |

No surge run was within the limits in the fourth second after the surge. All three runs of 60 s missed the limits in their second half; the cause was not measured.
