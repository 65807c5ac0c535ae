# Commands and states passed between processes with different settings

**Found by** the developers ([configurations.md](configurations.md)), after independent testers (models) had shown its first forms.

**How it showed.** Two processes had one executable and `Version`, and another value of a flag.

- The commands in flight committed under the owner's capacity. Their callers got `idempotency_key_reused`, which says that a call did not commit, or no error if the state could not travel.
- A fold capped large quantities in one process. Its successor took the state, 12 instead of 1,002, and sold beyond the capacity. The samples had one event per class, and all sales were one class.

**Cause.** Forwarding, notes and snapshots took equal code for equal rules. Every comparison was a sample, or came after the commit.

## Designs

| Design | Result |
|---|---|
| The origin confirms before the commit, on the owner's states | Not exact, so not built. The old check did the same after the commit. In the second case above it agrees with the owner, since the fold differs and the rule does not. An earlier check sees the same state |
| The origin confirms on states that it has folded itself | Exact. But the origin then reads and folds every event of the item, and decides, which is all the work of the next row. The owner would add only an order, which the lock queue already gives, and a paused origin would stop its chain. A [later prototype](bug-decide-congestion.md#the-origin-confirms-before-the-commit) showed that it does save the turns |
| **Each process decides its own commands, on states that it has folded itself** | Exact, and chosen as the default. The caller's rules are the only ones that ever run for a command. Chains still pipeline each process's appends, and a process reads an item while it waits for its lock |
| Notes that carry the events in flight in place of a state | Would be exact, and save about one round trip per turn of the lock. Not tried |

`driver.IsolateMember` turns off forwarding, notes and snapshots, for Go and for workers. `Options.TrustsPeers` and `trustsPeers` turn them on again, as a declaration that the rules are equal.
The comparisons of decisions remain there, to reveal a false declaration. Their error for a commit now has the code `outcome_unknown`.

**Tests.** `TestEveryAnswerFollowsTheCapacityOfItsCaller` and `TestStateFromAnotherSettingIsNotUsed` in `client/decide`, and `settings.test.ts` for workers.
`isolation_test.go` runs the default in the simulator, under random faults and under load. The tests of forwarding and of handed-over states now set the option.

**Open.** A false declaration still oversells: `TestKnownBugSettingThatVersionOmitsOversells`. The table above has the attempts.

## Cost

The default is slower wherever several processes write one item. Each reads all of the item's events, a new process reads its whole history, and the lock passes through all of them.

`tagstore bench onsale` for 6 s on three nodes with 512 MiB, three runs each in alternation. The machine had 32 cores and other work, with a load average of 15 to 23. Every answer agreed with the log.

| Load | `TrustsPeers`: p50, p99 of the hot show | Default |
|---|---|---|
| One show, 20,000/s, 4 processes | 11 to 12 ms, 17 to 18 ms | 26 to 39 ms, 64 to 77 ms |
| On-sale, 15,000/s, 16 processes | 18 to 19 ms, 27 to 37 ms | 90 to 103 ms, 185 to 369 ms |

Both sustained these rates. At a load average above 100, one run of the second row made 2,311 hot purchases/s with `TrustsPeers`, and 618 by default.

**The default does not sustain 80,000/s with 16 processes.** In one run each, it made 52,000 to 64,000/s before an outage of 3 s, and then 77% of its earlier rate, and 40% on the hot show.
`TrustsPeers` made 78,000/s, and then 99% and 93%.

In the simulated sale of `progress_test.go`, the hot show takes half of one processor. Trusting processes answer over 90% of the buyers within 250 ms, and isolated ones 9% to 72%.
With processors four times as fast they pass, also after faults. A group of its own for each process, instead of one group without forwarding, gave 14% to 65%.

On a machine of its own, at 200,000/s, the default made 131,000 to 140,000/s, and a quarter to a third of the hot show; [runs-record-path.md](runs-record-path.md#comparison-with-the-previous-release) has the runs.

That loss is [partly fixed](bug-decide-turns-wait-for-reads.md).

The earlier published figures are those of `TrustsPeers`. The registration of a worker has a new field, and witnesses have a shorter encoding.
