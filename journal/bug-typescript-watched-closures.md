# Watching what TypeScript rules can name broke valid programs

This fix was undone for registered deciders, apart from the end of the search; see bug-typescript-deleted-templates.md.

**Found by:** an independent tester (a model), reviewing the second fix of TypeScript states. Only the titles of its finds were kept; a developer
(a model) reproduced them from the code.

**Symptom.** On a cluster of three nodes, against the release 76334a0:

| Program | 76334a0 | Second fix | Third fix |
|---|---|---|---|
| `evolve` fills a table once, behind a flag | Right | The table is erased, and prices are `NaN` | Right |
| The application fills a table that then enters a state | Right | The table is erased, and the command fails | Right |
| `evolve` reads a proxy whose traps return new objects | Right; hangs with an object as command | Hangs | Right |
| The state of `Client.decide` has a closure that logs with pino | Right, in 0.6 s | 2 of 3 calls throw `conflict`, after 16 s | Right, in 1 to 2 s |
| `evolve` names an initial state of 5,000 seats, and sells each in place | 1.5 s | No answer in 30 s | 1 to 2 s |

**Cause.** The client searched the closures of `evolve`, took snapshots of all that it found, and restored what had changed. But a change to an object
that the rules can name says nothing: caches, loggers and counters change all the time. The search was also incomplete, and ran only once.

**Fix.** States no longer use the search, nor the eager copies of initial states that depended on it. One rule remains: an object is protected from the
first scan that finds it in a state (`guard.ts`). After a call has changed one, the call is repeated on a copy. If the copy changes, the write went through
the state, and the original keeps its old contents. If not, the rules used its name, and it keeps the new ones (`isolation.ts`). Commands use the same test.
Where the result is ambiguous, the handle refuses all further commands. That includes a memo within a constant if the call that adds an entry also
puts the constant into its state, as in `({ venue: VENUE, price: getPrice(seat) })`: `(state.seats = LAYOUT)[seat] = true` has the same effect on all objects.

The undo cannot go. `if (state.status === OPEN) state.lines.push(line)` writes only if it gets the real `OPEN`, and nothing tells `OPEN` from `lines`
before that. So a change by name to an object in a state is reverted during the one repetition, and then put back.

Consecutive steps on one item are folded together, so that a large state is scanned once per task (`evolve.ts`). The search for commands reads
the target and handler of a proxy, and no longer calls its traps. `Client.decide` does not enter the functions of packages, or the instances of their classes that a closure holds.

| Rejected | Reason |
|---|---|
| A scan after every event | Exact, but 600,000 events into a `Set` would visit 1.8e11 values. |
| Undoing a batch, and bisecting it | A table behind a flag is not filled again, so it stays erased. |
| The repetition before the undo | A call that reads the changed constant by name takes another path. |
| Keeping the search for detection only | It cannot tell a table that is filled from a layout that is damaged; see bug-typescript-unseen-layout-change.md. |

**Test.** `clients/typescript/test/programs.test.ts` compares the programs of `programs.ts` with a plain fold; 6 of its cases fail with the second fix.
`states.test.ts`: "a table that the application fills stays filled ...", "a table in a command ...", "a fold does not read an initial state that evolve names
for each event", "Client.decide decides again after its state's closure has used a package".

**Cost.** A change to a module-level layout in the call or batch that first takes it is no longer noticed, as in 76334a0. Selling 80,000 seat objects of an
initial state in place took 11 to 13 s of CPU time, and 3.5 s in 76334a0, at a load average above 200. `trustsDecide` saves nothing for a state with an unfrozen
module-level object, and now also trusts `evolve`. With `trustsPeers`, a state that has copies of parts of a large initial state can be passed to peers again.
