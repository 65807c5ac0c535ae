# States of Go folds: copies instead of scans

## Problem

The client let `Decide` read the cached state, and tried to notice a write: it scanned the state before and after each call, copied states by reflection,
and watched a spare state per fold for writes to shared memory. No scan sees behind a closure or a held mutex, and none tells who has written.
[Each further check](bug-decide-shared-memory-escapes-check.md) failed valid programs, and a wrong answer stayed among the known issues.

## Options

| Option | Verdict |
|---|---|
| A reflective copy for each decision | Not exact: rules compare pointers, and a closure has no copy |
| Give `Decide` the state, and read the item again | Exact, but a read per decision. It remains as the case beyond the cache |
| **The fold's clone function, or else a refold from cached events** | Chosen. Exact whatever `Decide` does |
| Keep only the events, and no folded state | Not built. An eviction would lose the state of a decision in the batch, and a fold would first panic on a command's event after its commit |
| Copy at `Fold.Get`, which spares the states that a rule ignores | Not built. A `State` that outlives the call would copy a later state |

The executor already had a working and a committed copy per item, and a path for a state that a host has lost. So the event cache lives in the client alone:
a state carries the list of its events, and evicting a list only turns the next copy into that path. Lists of abandoned states stay until they are evicted,
which the bound covers. A budget without eviction would have let cold items keep a hot one out.

States with references no longer travel in notes and snapshots. Their encoding was exact only after a search for shared memory, lost the capacity of slices, and
would arrive without events. With `TrustsPeers`, a new owner of such an item now reads its history. That cost was not measured. A codec on the fold would end it, if anyone needs that.

## Numbers

`go test ./client/decide -run '^$' -bench StateSources -benchtime 200x`: time per decision on a map with one entry per event. One run each, on 32 cores with a load average above 60.

| Source of the state | 2,000 events | 80,000 events |
|---|--:|--:|
| `TrustsDecide` | 25 µs | 29 µs |
| `maps.Clone` | 59 µs | 1.0 ms |
| The scans of `51206d2` (`BenchmarkSeatMap`) | | 13 ms |
| Cached events | 0.61 ms | 48 ms |
| Read again, from a store in the same process | 3.7 ms | 209 ms |

So an unchanged program with a large map is about four times slower than before, until it takes either remedy from the warning.

The main job has only integer states. `bench onsale --nodes 1 --processes 4 --rate 30000 --duration 4s` on the same machine, alternately; all runs kept the rate and passed the answer checks:

| Client CPU per commit, µs | `51206d2` | After |
|---|---|---|
| Default | 63, 63, 78 | 67, 66, 81 |
| `--trust-peers` | 76, 71, 65 | 73, 59, 61 |
| `BenchmarkCounter`, µs per decision; 21 allocations in both | 2.6, 2.6, 5.7 | 2.5, 2.9, 4.3 |

The differences have both signs, and are below those between runs.

## Panics

A fold that panicked gave an error without a code, which `GetCode` reports as `outcome_unknown`. It is now `decider_failed`, with the event's position.
The first plan was to compute positions for a process's own events too, but reordered replies leave some unknown.

Beyond the event cache, `Decide` first got the only state, and its events were appended unfolded. A test by another model showed the cost: an event on which
the fold panics was committed, and the item failed forever, but only with a long history. Three ways to fold the events first:

| Option | Verdict |
|---|---|
| Hold the append until the item is refolded | The refold runs without the lock, so under contention the held decision is always outdated |
| A second slot per item | A new step in the worker protocol, and a third copy in the executor |
| **Each fold from the log builds two states** | Chosen. The first decision takes the spare and saves its refold, so cached items cost the same. The executor lost its special case |

A fold with a value state got the event that was then appended, so `event.Data = event.Data[1:]` changed the log. Every fold now gets a copy, in reused memory if its state has no string.

## The test helper

`CheckRules` first needs values that later writes cannot change: two states that share a package-level map are always `DeepEqual`. So it compares texts, after each event,
which also shows a write that a second run merely repeats. The formatter stops at ten levels.
