# Applications in the simulator

## Problem

The first decision engine read real clocks and ran outside the simulator. Of eight safety checks that were removed one
at a time, six failed no test. Subscriptions and the client's resends were tested only with goroutines and a fake store.

## Choices

- **The executor, the router and the broker run unchanged.** Only their hosts are written again, without goroutines.
- **Goroutine code gives up its decisions.** The resend rule, the client's subscription cursor, and the hub's cursor and
  queues became pure types, which production and the simulator both call. Turning the whole hub into a state machine would
  also have covered the order of its calls, but needed the read-ahead and the read budget rewritten. That was not tried.
- **A second checker for decisions.** The one in `internal/testing/history` folds with sums, and assumes one command per key.
  That hides a wrong order and rules out reused keys and versions. It still checks real time, keys and limits.
- **A quarter of the seeds use a simple cluster.** Under all cluster faults, applications spend much of a run waiting.

## What the first version missed

| Change | Reason | Effect |
|---|---|---|
| Gateways refuse, abandon and reorder single calls | A lost stream fails all appends in flight together, and replies otherwise keep their order | A cut member committed in 114 of 400 application seeds, against 1 of about 150. Four more mutants failed within 120 seeds |
| A third of the commands write constant data | With the state's hash in the data, a second run was never a duplicate | The mutant that takes a duplicate for a commit failed the first seed, instead of none of 200 |
| At most 24 calls per process | A backlog of hundreds, whose limits kept cutting the chain, was not worked off in 60 s | This is a real limit: each refusal by a limit makes the members behind it run again |

## Bugs found

**A false definite error, and a possible false refusal.** When the client was closed under a running decider, the driver
passed the error of the first failed call to `Executor.Close`, which gave it to every command. For an unsent read that is
`unavailable`, although other commands had appends in flight. Reading the driver found it, not a seed: the simulated host
had no such event. With the event added, 17 of 60 seeds failed. `Close` now fails each command as any other error does.

**A stall of 100 ms, not fixed.** An append that writes two locked tags without holding them keeps its position in the
first queue while it waits in the second. If the holder of the second waits for the first, only the timeout ends the
cycle. That timeout occurred in 6 of the 7 slowest of 240 runs without faults; one trace was examined.

## Mutants

| Check of the first engine | Counterpart | Detected by |
|---|---|---|
| An unknown outcome marks the key | Two mutants in `handleFailure` | Seeds and scripts |
| The commit of a cut member advances nothing | Deleted. It survived 320 seeds, because such a commit proves its states like any other. A mutant now drops the later writes at a commit | Seeds |
| A commit cuts the writes that missed it | `applyCommit` | A script |
| A read is ignored beside tentative writes | `completeFold` | Seeds and a script |
| A partial page is not used | `completeFold` | A script, and rarely a seed |
| A snapshot is ignored beside tentative writes | `ImportSnapshot` | A script |

All 57 mutants of the executor, the router, resends and subscriptions fail a test. 49 fail within 250 application seeds,
and the other eight fail a scripted test. One more left the list: an append that omits its handoff only conflicts.

## Campaigns

32,000 fresh seeds passed on five commits, about 28,000 of them with applications. 8,000 of those seeds ran after the fix of
`Close`. No simulated executor reaches its limit of 1,024 or more requests in flight, so 2,000 further seeds ran on a build
with limits of 2 to 6, through `go test -overlay`. They passed too.
