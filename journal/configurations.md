# Equal code, different rules

The comparisons below now apply only with `TrustsPeers`, and the samples are gone: see [the exact default](bug-decide-foreign-settings.md) and [the samples' own bug](bug-fold-samples.md).

## Problem

Processes with one executable exchanged commands and states. But a closure can capture a tenant, and a fold can read a flag.
Two registrations wrote each other's tags, and a state from before a rolling restart oversold a show by 1,000 seats.

## Commands

| Option | Result |
|---|---|
| The owner compares the items of its own `Query` with the origin's | Chosen. It costs one multiplication per item, since the owner calls `Query` anyway. |
| A second registration on one client, with other closures, gets a group of its own | Chosen. It covers equal items with different events. |
| Never forward for a closure | Rejected: most deciders capture something, and would lose their owners. |
| Run `Decide` on empty states in both processes, and compare | Built later for a sample of Go commands ([owners-under-load.md](owners-under-load.md)). It misses a threshold such as a capacity. |
| The answer carries its states and a hash of its outcome, and the origin decides again (`internal/decide/witness`) | Chosen, for Go and workers. It finds a threshold at the first command that meets it. A commit can then only be reported, so the trial on initial states stays: it alone precedes the append. |
| The owner appends only after the origin has confirmed | Exact, but rejected by argument: it adds a round trip through the relay to every command, and one paused origin stops the chain. |
| The origin folds the log up to the answer, and decides on that | Rejected by argument: it covers states of any type, but each of 16 processes would read every event of a hot item. |

The first version ran each trial of a worker as a task of its own, 64 round trips per link. The test that loses every 41st request then lost two owners
under one command. Trials now run once per frame. Rules that iterate over a map can differ between two runs in one process. So a difference after a commit
is an error only if 64 more runs agree with each other.

## States

| Option | Result |
|---|---|
| Send the last event and the state before it | Not built: the flag in the oversold show concerned one old event. |
| Send one sample per class of event, and a hash of the states that they give | Chosen (`internal/decide/evidence`). A class is a type, the numbers of tags, metadata entries, JSON fields and true values, the sign of the quantity, and whether the fold ignored the event. A receiver adopts the samples, so they outlive their first reader. |
| Hash the command line and the environment | Rejected: they differ between the processes of one deployment. |
| Pass events instead of states | Exact, but each of 16 owners would read every use of a promo code, and a new owner millions of events. |

A usual sample of a fold that only counts or sums travels without its data, because every note of a lock carries the samples.
Go and the workers first had a sampler each. Go's also dropped the tags, which hid a setting of the receiver alone, and adopted samples by a coarser class than
it recorded them, so a third process could miss one. Now each sample travels with its class.

Both checks test results, so they cannot prove equality. A setting that changes only a fold's treatment of some values
within a class, or a threshold on a state that cannot be encoded, is not found.

## The differential test

`TestDifferential` runs 16 state types and 8 command types through forwarding, handovers and cuts, against a plain fold of the log.
15 of its first 16 seeds failed at `ead39c6`. After the fixes it found one more wrong answer, which the fixes' own tests had missed:
when a state had no exact copy, one batch folded the pending events into it twice, once for a run and once for the committed copy.

## A false difference

The TypeScript test of lost requests once returned the error for different rules, although they were equal. Checking a witness's evidence is a task of
the worker. If the worker disconnected during it, the failure counted as another outcome. It is now an error of the check. The cause was found by reading, and has a unit test.
