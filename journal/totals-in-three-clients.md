# Totals in three clients: profiles, and a sell-out with refunds

## Problem

The Python client had no profile, and no figure for its synchronous interface. Nothing measured a sell-out with refunds, or beside a writer that folds the show.

All runs had three nodes without TLS, on 20 of 32 cores that other work kept at a load average of 50 to 280. A run often got only 3 to 5 cores, so its latency is an upper bound.
No run had a wrong answer. The manuals have the rates.

## Where the time goes

On separate cores, the first Python change seemed to gain nothing (111 to 125 µs, against 109 to 112). Each row now ran its variants at once on one core, against a mock of the server.

| Change | µs per purchase without it | With it | Kept |
|---|---|---|---|
| Python: copies with `marshal`, one `json.loads` per chunk of answers, and no UTF-16 for ASCII names; measured together | 126; 121; 119 | 107; 101; 107 | Yes |
| Python: the tracing code, without a provider | 95 to 102 | 95 to 102 | |
| Python: a provider, without a sampled span | 95 to 102 | 95 to 103 | |
| TypeScript: the tracing code, without `openTelemetry` | 28.2 to 30.8 | 27.8 to 30.7 | |
| TypeScript: that option, without a sampled span | 27.8 to 30.7 | 28.9 to 31.0 | |

Against a cluster a purchase costs three times as much. In TypeScript, `node:http` and system calls take 40%; in Python, asyncio and aiohttp take 44%. No function of either client exceeds about 5%.

| Tried | Result |
|---|---|
| TypeScript: 4 ms between batches per unanswered one, instead of 2 | 85, 112 and 91 µs against 90, 92 and 94, and 2 ms more latency. Not kept |
| TypeScript: XXH64 with `bigint`, which has 60 lines fewer | 7.7 to 9.6 µs for 290 bytes, against 1.6 to 2.5. The 32-bit halves stay |

The spare states and blocked steps of the worker looked unnecessary beside totals. They prevent wrong commits and livelocks of folds, and stay.

## Sell-out

`scripts/measuresellout` has 16 Go clients in one process. 60,000 seats, 4 s, one run per cell; each ended with exactly 60,000 sold.

| Buyers/s | Refunded purchases | p99 of refusals, ms | Executions per refusal |
|--:|---|---|--:|
| 50,000 | none | 19; 12 | |
| 50,000 | 20% | 143; 43 | 2.29 |
| 50,000 | 20%, and a folding writer | 114; the writer's p99 was at most 41 | |
| 100,000 | none | 53 | |
| 100,000 | 1% | 14 | 1.21 |
| 100,000 | 20% | 3,455; 926 | |
| 200,000 | none | 141 in the quietest run; otherwise overloaded | 1.02 |
| 200,000 | 1% or 20%, also with the writer | overloaded in every run | 1.75 to 2.15 |

A refund fails the guard of every check in flight, and the sale of its seat fails them again. So the executions per refusal grow with the latency, and the latency of a busy client with them.
In those overloads the servers used 0.7 to 1.5 cores. The client spent a quarter of its time collecting garbage, mostly on the stacks of waiting goroutines. `GOGC=800` did not help.
Up to 7% of the buyers then got `outcome_unknown`. The messages showed why: the client shed the check or append that follows a failed append, whose duplicate may commit until the key is fenced.
It now sheds no request of a command that has had an answer (`resend.FollowUpKey`). At 200,000 buyers/s, about 800,000 per run, with a load average of 53 to 83:

| Refunded purchases | Follow-ups | `outcome_unknown` | `overloaded`, % | p99 of refusals, ms |
|---|---|---|---|---|
| 1% | shed | 6,031 | 16 | 7,313 |
| 1% | sent | 0; 0; 0 | 9; 0; 0 | 8,088; 99; 1,082 |
| 20% | shed | 22,347 | 8 | 8,442 |
| 20% | sent | 0; 0; 0 | 18; 9; 14 | 6,981; 6,465; 1,803 |
| 20%, with the writer | shed | 30; 69 | 5; 11 | 8,391; 9,307 |
| 20%, with the writer | sent | 2,450; 0; 0; 0 | 0; 8; 3; 6 | 12,406; 8,899; 8,345; 1,310 |

Each run sold exactly 60,000. None of the 2,450 was shed: their sessions ended with "the gateway stopped responding", and the retry timeout expired. Why the sessions ended is not known.
The change does not remove the overload. A plain append whose send was lost can still be shed, and is then `outcome_unknown`. The sale has not been run on an idle machine.

Beside 50,000 purchases/s on a show that does not sell out, all 50 commands of the folding writer committed, at a p99 of 91 ms, and the buyers' p99 was 58 ms.

## Totals against limits

`bench onsale --rate 80000 --duration 5s`, three alternating pairs. Each purchase ran its rule once.

| Processes | Rate of `totals`, in % of `limit` | Client µs, `totals` | `limit` |
|--:|---|---|---|
| 16 | 99.1; 100.3; 100.4 | 30; 30; 35 | 26; 26; 26 |
| 100 | 97.3; 101.4; 86.8 | 61; 62; 60 | 49; 51; 47 |

With 100 processes, `totals` also had the worse p99 in each pair. Each process hashes its executable in `Register`, which these short runs count; that share was not measured.
