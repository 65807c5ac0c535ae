# Open: the limits of final refusals

**Found by** the developers; see [keys.md](keys.md). A developer who had not written that file checked its arguments.

| Case | Why it stays |
|---|---|
| A send without a token that is delayed past a refusal commits | The node receives the same bytes at the same time as from a later call, which must commit. The Go and TypeScript clients send a token |
| A running call whose clock stops or jumps counts as a later one | The argument in keys.md holds: without a clock, the earlier and the later call take the same steps and receive the same messages |
| Two overlapping calls with one key and equal 32-bit call IDs | The ID is all that tells a call's own lost refusal from another call's. Wider IDs would make that rarer than 1 in 4 billion such pairs, and never impossible |
| A call that outlasts 131,072 refusals is `fenced`, although its key was not refused | See below |

In the first three, the calls overlap, so the commit is linearizable, and the key still commits at most once.

## The floor

To answer exactly, the sequencer must know whether the key is among those refused since the call's token. A call can be delayed without
bound while refusals continue, so bounded memory must forget a key, and must then either refuse a call needlessly or admit one that it should stop.
It refuses: nothing commits, the message says "may have been refused", and a new call succeeds. These were considered and not built:

| Option | Why not |
|---|---|
| Keep fences for the 30 s of a call | Deadlines are the caller's choice. At 50,000 refusals a second that is also 1.5 million fences on every voter, whatever its memory setting |
| Delay refusals while the table is full | It limits a sold-out show to about 4,400 answers a second |
| A floor per group of keys, or a Bloom filter | They only make it rarer |

**Expected failures.** `TestKeyThatWasNeverRefusedIsNotFenced` and `TestCallThatBeganBeforeARefusalDoesNotContinue`, in `internal/cluster/sequencer`.
