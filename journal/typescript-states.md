# States of TypeScript deciders

The templates, the read-only proxies and the copies of commands below gave wrong answers. `bug-typescript-deleted-templates.md` lists the corrections, and
three attempts to replace them. For commands, see `bug-typescript-late-command-identity.md`.

## The problem

Each function got a private copy of its state, decoded from text. The copy was a tree, so it differed from the application's own value.
A cart with `lines` and `linesById` committed 20 tickets where its rule allowed 6. Holes in arrays became `undefined`, getters became
constants, and `state.status === CANCELED` was never true.

## Shared references and identity

| Option | Result |
|---|---|
| Refuse shared references | Fixes the cart only. A module-level object looks like any other. |
| `structuredClone` or `v8.serialize` | Keeps shared references, but loses identity, and drops prototypes and getters silently. |
| Treat frozen objects as constants | Misses `const CANCELED = {}`. |
| Freeze `initialState` to notice writes | A write in sloppy mode is silently lost, and a `Set` cannot be frozen. |
| Run `evolve` twice, and watch shared objects (chosen) | An object in both results exists outside the state, so the state stays in its process. |

`initialState: { status: OPEN, lines: [] }` needs `OPEN` shared and `lines` copied, and nothing in the value says so. Its objects are
therefore shared until a task changes one. The change is undone, later states get copies, and the task runs again.
The first version (9b9fc84) compared them after every call, which costs the size of `initialState` per decision.

A first version also shared class instances of `initialState`. A change to a private field is invisible, so they are refused, as before.
`Client.decide` copies nothing, since its caller may hold the state. It refuses an `initialState` that another call has changed.

Commands and results stay JSON values, since they also arrive over HTTP and are stored. A command with repeated references, `undefined` or
`-0` travels with an exact encoding beside its JSON. 
A copy still failed `command.tier === VIP`.

| Option | Result |
|---|---|
| Keep every command with a nested object in its process | Exact, but it ends forwarding for all baskets. It is the fallback where the search below is incomplete. |
| Run the rules on the command and on its copy, with initial states | Misses a comparison that only a later state reaches. |
| Keep the objects that an earlier command had | Misses their first use. |
| Search the objects that the rules can reach, through the inspector's scopes (chosen, `captures.ts`) | Exact for pure rules. 12 to 44 ms once, and 190 ms with 80,000 seat objects. |

The first search also entered Node's own modules and inspected every class instance: 4 to 9 s. V8 omits the `this` of an arrow function from its scopes.
An object that the rules can reach only after the first command, such as through a cache that fills lazily, is still copied.

## Large states

An encoded state cost its size three times per decision, and failed beyond 1 MiB. Now a state over 128 characters stays in the worker, and the gateway
holds its name. The protocol only gained optional steps, so a worker without memory still works.

`decide` may change its state, which must not reach a resident one.

| Option | Problem |
|---|---|
| Forbid it in the docs | A wrong answer for an ordinary mistake. |
| Compare with a second copy after each task | Costs the size of every state in the task. |
| Deep freeze | `evolve` must write, and collections ignore it. |
| A read-only proxy, and a second run on a copy after a write (chosen) | It must not wrap module-level objects. So each state has a twin with the same events, and an object in both is not wrapped. |

With the engine's working and committed copies, an event is thus folded four times. CPU time of the rules per decision, in µs, without a gateway
or the committed copy, on a busy machine:

| State | ead39c6 | Now |
|---|--:|--:|
| A number | 2.6 to 3.3 | 4.0 to 4.4 |
| An object with three fields | 3.9 to 5.8 | 8.7 to 9.9 |
| A `Set` of 80,000 numbers | 186,000 | 10 to 14 |
| An array of 80,000 objects | 27,000 | 9 to 13 |

The copy after a cut takes about 30 ms for that set, and 160 to 270 ms for that array. Failed: remembering the last decoded text gained nothing measurable.

`npm run bench -- --rate 22000 --seat-map 80000` on an idle 32-core machine. Each run made 21,000 to 23,100 purchases/s.

| Change | p99 ms of each run |
|---|---|
| Resident states (3f2f1df) | 6,586; 720; 2,076 |
| The first fold stops encoding a large state (9f4a6cb, which also has changes of the engine) | 410; 520; 155; and later 179; 131; 308 |
| `fetch` does not clone its request, and initial states are not shared | 64; 915; 75 |
| With later changes of the router and locks (68734fc) | 126; 132; 59 |

With a counter, the p99 was 46, 42 and 39 ms at ead39c6, and 68, 43 and 38 ms at 68734fc.

The owner's thread is the limit, so the backlog from its first copies of `initialState` takes seconds to clear. My guess that cuts caused the delay was
wrong: a trace had no copy at all. `redirect: "error"` with `window: null` took a request of 30 kB from 1.9 to 0.8 ms of CPU time, against 0.6 with `node:http`.
With those options Node.js 20 ignores an abort after a garbage collection, so the client cancels the reader itself.

## States from other workers

A fold that reads a setting differs between processes with equal code. The gateway therefore keeps sample events per fold, and a state travels with
the hash of their results. Doing that in the gateway covers workers in every language. It is evidence and no proof: a setting that matters only for
events unlike all samples goes unnoticed. Not sharing states would be exact, but each handover would then fold a hot item's whole history.

## Bursts and crashes

400,000 concurrent appends timed out in socket queues, with unknown outcomes. With 4,096 in flight, 187,458 committed and the rest were refused unsent.
On a busier machine those 4,096 still ended unknown. Creating and failing so many calls blocks the thread, so late waiters now fail in slices,
and time before the first send does not count against the retry timeout.

A command that exits its worker crashed 3, 5 and 6 of 6 workers. The router's limit of two lost owners needs two additions here. The error asks for a
delay of a minute, or the client would resend it. And a session closes its connection before it fails its commands, or their origins would run them once more.
Still, 10 of 48 runs crashed three or four: the router took a link that a slower relay had not ended yet as a sign of life. Without that, none of 48 did.
