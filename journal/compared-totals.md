# Compared totals in the Go client

## Problem

`Decide` was either safe or fast. With default options, processes took turns on a hot item's lock, and each read all of its events: 5,100 purchases/s on the hot show of
48 machines at `51206d2`, against 48,000 with hand-written limits. Routing was fast only if the application declared that its processes had equal rules.

Most rules only compare a sum with a threshold. If a rule cannot read the sum, the range in which its comparisons keep their results is all that it depends on, and the store can check that range.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where a command runs | The executor; the caller's goroutine | The caller. The executor is serial, and has nothing to predict for a total |
| A failed guard | Fences the key, as a plain limit does; fences nothing | Nothing. The next run would need the error's token, which may pass the refusal of a concurrent call, because the sequencer tests the fence last |
| After an unknown outcome | Resend with a fence, which ends the doubt; resend without | Without. That fence would give another call `fenced`, although no call had been refused. Any send of any run is a valid decision, and the key lets one commit, so the doubt only has to be remembered |
| Which estimates to keep | All reported totals; only those whose guard failed | The latter. 0 is right enough for every other show and customer, so the common purchase finds no entry and writes none |
| A refund on a sold-out show | Every buyer appends; run on an estimate that includes the appends in flight; wait for those | Wait. A check needs no prepare, so it would overtake the append that justifies its refusal, fail, and use up the command's runs |
| A total of a command in the executor | Fold it; keep it a guard | A guard. A fold would read the show's history, and conflict with every buyer. The executor returns the command after an exceeded limit, so one state machine learns totals and replays keys |
| States for callers' goroutines | Share the executor's cache; immutable versions | Versions. The executor's states change in place on its own goroutine. A new event costs a copy, which suits the rarely written folds that stay outside the executor |
| Invalid events | Validate before the append; confirm the client's error | Confirm it. The common path validates once |
| Overflow | Clamp the bound; treat it as a comparison | A comparison. The error then has a range like any other outcome, and no shifted bound overflows. A property test compares guards and outcomes at the ends of 64 bits |

A refusal that the process has not predicted took two requests, the append and the fence. It [now takes one](refusal-in-one-request.md).

Commands with a total are never forwarded. A rule that needs both a total and a hot exact state thus gets turns, not an owner.

## What a tester found

An independent tester (a model) found two faults in the first version, in both clients.

- **A wrong answer.** A generated key was not fenced unless a send had an unknown outcome. Behind a proxy that duplicates requests, the copy of a failed append committed after "sold out":
  10 of 53,289 calls over HTTP. I had counted only the client's own resends. A refusal now fences any key of which an append was sent.
  A remainder showed once in 142,412 calls: the fence got no answer, the call ended as `unavailable`, and the copy committed. After a failed append every error without a fence is now `outcome_unknown`.
  The caller's own bounds fence first, so that `overloaded` stays definite. A proxy that resends a request which was answered `unavailable` remains excluded, as for a plain append.
- **"The first free seat of 60" never committed** from 32 taken seats on. A failure reports only the guarded totals, so each run learned one. After two failures, every total now gets a guard that always holds.
  Guarding all from the start would cost a lookup per uncompared total, and a count before the run one more round trip.

## Processor time

`bench onsale --rate 100000 --processes 5 --duration 5s` (6 s in the first row), on 32 cores with a load average of 40, one run each, every answer checked:

| Build | Client µs per purchase, `totals` | `limit` beside it |
|---|--:|--:|
| First version | 42.7, and 40.4 in a later run | 26.0 |
| Smaller frames, and recycled calls | 35.1 | 28.2 |

The first version spent 12% in `runtime.newstack`. A goroutine starts with the average stack that the last collection saw, which is that of a waiting call, and the rule ran deeper than that.
Two frames below the rule had 1.5 KB together, and their set-up now runs in functions that have returned by then. I had expected the reflective hash of the command to lead the profile; it takes 2.7%.
The two changes were measured together. The profile is now flat.

On a machine without other work (32 AMD EPYC cores; `--rate 310000 --duration 8s`, 16 processes; three alternating runs, every answer checked):

| Build and style | Purchases/s | Client µs | p99 of other shows, ms |
|---|---|---|---|
| `ac152c54`, `totals` | 287,000; 300,000; 279,000 | 31.0; 29.5; 32.3 | 803; 193; 2,507 |
| `eb03b48d`, which also recycles a blocking call's command; `totals` | 297,000; 304,000; 302,000 | 29.2; 28.4; 28.8 | 1,004; 232; 125 |
| `eb03b48d`, `limit` | 304,000; 303,000; 305,000 | 23.7; 21.8; 23.9 | 46; 149; 38 |

So the rate is 98 to 100% of that of hand-written limits, and each purchase ran its rule once. The target of 25 µs is missed: `limit` alone takes 22 to 24, and the rest is spread over
the query, the command's hash, the stored result and cache misses after the wait. The latency is clearly worse than that of `limit`, and the cause is not established.
At 100,000/s on a busy machine, the storage and sequencer loops were busy for about 3 µs per purchase, so 310,000/s is near their capacity, and `totals` kept them about 8% busier (one run each).
A purchase stores a result, and a refusal takes a second request.

Recycling would have let a `State` that outlives its run change another call's ranges. So a state refers to its totals through one small object per run, and panics afterwards.

The benchmark reports twice the bytes between clients and nodes for `totals` in short runs. That is each process reading its executable once for the code hash, since the figure counts all reads.
