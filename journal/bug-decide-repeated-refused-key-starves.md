# Commands waited for tens of seconds after bursts

**Found by** an independent tester (a model), clients.

**How it showed.** Five processes with default options each sent 100 commands/s of mixed shapes, and bursts of 1,500. Without a fault, on a busy host, commands waited 22 to 78 s. No answer was wrong.

Traces of each decision and of each turn of the lock showed two causes. Both cost one pass of the lock's queue per step, and a pass took 0.3 to 0.6 s.

## Many calls with one refused key

**Cause.** Calls with one key run in sequence. After a commit, each further call needs only a lookup. A refusal is not stored, so each further call is decided in its own turn of the lock.
If it then has events, it is `fenced`, which cuts the chain of the other commands too. A burst had about 190 calls with one key, and no limit counted them.

**Fix.** At a refusal, the calls that have waited 1 s behind refusals of their key get `overloaded`, except the next one.

**Tests.** `TestCallsThatWaitBehindRefusalsOfTheirKeyAreShed` in `internal/decide`. In `TestBurstOfCallsWithOneRefusedKeyHasBoundedLatency`, a simulation, the longest wait fell from over 10 s to under 1.8 s.

The tester's load, with a burst in each process every 12 s, and both versions at the same time, at a load average of about 50 on 32 cores:

| Longest wait, three runs | Calls with such a key | Other calls |
|---|---|---|
| Before | 33.6, 6.6, 32.7 s | 15.8, 2.4, 8.6 s |
| After | 9.1, 2.8, 10.6 s | 9.8, 2.0, 10.7 s |

**Cost.** From the fourth concurrent call with one key, a slow refusal can become `overloaded`: 277 to 730 of 39,000 calls in those runs.

## Writes to unselected items (open)

**Cause.** A lock does not stop its holder's own appends. So a command whose events match an item that it has not selected makes a later command on that item conflict, which cuts the chain.
A turn then answers only the commands before its first cut. The backlog is below 1,024 commands, so none is refused.

Five changes were built and undone. A simulation with both causes and with keys that race between processes gave these longest waits, in four seeds:

| Change, beside the fix above | Longest wait, s |
|---|---|
| None, and without that fix | 34.3, 31.7, 16.0, 21.3 |
| None | 11.8, 15.3, 6.9, 7.6 |
| A `fenced` call is not sent again if it was older than the fence when it was sent. The next rows include this | 10.6, 10.8, 9.5, 8.0 |
| Keys are looked up again after the grant of the lock | 6.8, 11.0, 10.4, 9.9 |
| After a cut the lock is kept, for up to 125 ms | 10.3, 10.2, 8.3, 7.0 |
| The busier of two items with one lock runs first | 7.2, 12.0, 8.3, 8.4 |
| A route with a starving command admits 64 commands instead of none | 9.8, 9.2, 6.5, 8.0 |

None bounds the wait. Failing accepted commands would refuse bursts that the released manual allows. Not tried: folding a command's events into every item in use that they match, as if it had selected those.

A later tester (a model) saw it without bursts. Four Go processes sent 160 commands/s that all wrote one of 150 customers, and a quarter selected it. The median wait rose to 3 to 15 s
in 3 of 6 runs after a pause of 4 s, in 1 of 3 without it, and in 0 of 2 on the previous release. Random queries behind a proxy that broke connections waited up to 120 s, in one run.

**Test.** `TestBurstThatWritesUnselectedItemsHasBoundedLatency` in the simulation, as an expected failure. Its longest wait is 6.0 to 8.8 s in eight seeds.
