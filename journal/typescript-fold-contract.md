# TypeScript states: exact by construction

## Problem

At `51206d2` the client accepted one `initialState` object for all items and let the rules change anything. To keep answers right it took snapshots, wrapped
states in proxies, folded twins, searched closures with `node:inspector` and undid changes. Thirteen known issues came from that code, six of them wrong answers,
and the files `bug-typescript-*.md` show each repair causing the next. They describe code and tests that this change deleted.

## Decision

A state is opaque. `FoldedState` in `state.ts` serves `Client.decide`, the worker and `checkDecider`, and has one invariant: an object that `decide` may have
changed is never used again. `decide` gets a primitive, a `clone`, the state itself under `trustsDecide`, or else the state itself for the last time.
The next use then folds it anew from the last primitive state and the cached events, of which `evolve` only ever gets copies. The source lost 2,400 lines.

| Question | Options | Choice |
|---|---|---|
| Without `clone`, which object does `decide` get? | A second fold beside the cached state; the cached state, with a refold at its next use | The second. A call without a conflict, and a first refusal, fold once |
| A default `clone` | `structuredClone` | None: it drops prototypes and private fields, and copies shared constants, without an error |
| Form of cached events | JSON text; decoded events that are copied on each use | The second: `bigint` and binary data need no further codec. Not timed against text |
| A history beyond the cache | An error; the state is lost after `decide`, and folded from the log | The second, which is the plain loop. The cache also ends at 0.5 s of folding, because a refold is one step of a task that must end in 5 s |
| Memory of a state | Walk it; estimate it by its events | The second, with at most 4 MiB for a state without cached events, so that counters with long histories do not evict all others. That misses a large initial state: 40 items of 8 MB exhausted a heap of 256 MiB. So idle states are also dropped beyond half of the heap's limit |
| Commands | The caller's objects; a copy from JSON | The copy. Keeping both identity and the contents at the call needs comparisons. See below for `command.tier === VIP` |
| States for peers | An encoding of plain data; primitives only | Primitives only. A successor folds an object state from the log |
| Code ID | Modules, and the other scripts that the rules reach; modules only | Modules only, since reachability needed the search of closures |

## What an independent test found

| Bug | Options | Choice |
|---|---|---|
| `command.tier === VIP` became false without an error. The first guess, that no error could report it, was wrong | Refuse only nested objects (leaves `command === CANCEL`); a flag that every new program must set; rename `register` (breaks primitive commands too) | An object command needs a decider from `defineDecider`. New programs call it anyway, for the types of a decider that is a value of its own |
| Beyond the cache, `decide` took the only state, so an event on which its own fold throws was committed. A repeated item was an error only there. 14 items of 0.4 s each exceeded a task's 5 s | Always fold a second state; cache without a bound; fold further states on demand | On demand. A command whose refolds are impossible or exceed 1 s in total reports its states as lost. The fold from the log then builds one spare per use, in steps of 64 events. Bounds and time now select only the cost |
| `checkDecider` accepted a shallow `clone` | | It folds each event into a state and its copy, and continues on the copy |

## Measurements

One worker with 200 callers (20 for the 67–81 row) on one item of a one-node cluster, for 2 s, with every result checked. Three alternating runs against `51206d2`,
on 32 cores with a load average of 35 to 110 from other work, so processor time is the better figure.

| State | History at the start | `51206d2`: decisions/s; µs of the client | Now |
|---|--:|---|---|
| Number | 0 | 5,880–11,641; 124–215 | 9,966–14,113; 78–95 |
| Small object with `clone` | 0 | 6,217–10,788; 119–183 | 9,560–15,866; 67–81 |
| Small object with `trustsDecide` | 0 | 6,914–9,714; 98–146 | 9,755–16,563; 56–74 |
| Small object | 0 | as with `clone` | **2,018–2,371**; 463–532, and falling |
| Small object with `clone` | 100,000 | 6,680–8,427; 106–142 | 2,271–14,265; 54–82 |
| Small object | 100,000 | as with `clone` | **67–81**; 12,844–14,075 |
| `Set` with `trustsDecide` | 20,000 | 7,604–8,629; 107–120 | 2,780–15,807; 50–79 |
| `Set` with `clone` | 20,000 | 5,997–6,926; 149–175 | **292–372**; 2,626–3,237 |
| `Set` | 20,000 | as with `clone` | **155–196**; 4,994–6,377 |

The first decision on 100,000 events takes 270 to 524 ms instead of 835 to 1,234. `Client.decide` on as many takes 1.03 to 1.09 s instead of 0.89 to 1.01 s,
since it copies and caches each event. With a generic deep copy and `Object.entries` in the estimate it was 30 to 47% slower than the release.

A refold costs about 0.13 µs per event plus `evolve`. Copying a `Set` costs half as much as folding it, so `clone` does not help a large state: that needs
`trustsDecide`, or an immutable state with the identity as its `clone`.

## What changes for impure rules

A `decide` that marks seats in a module-level layout, which a pure `evolve` has put into the state, was undone before. It now changes all items, as in the plain loop.
`checkDecider` reports it, and the changelog names it.
