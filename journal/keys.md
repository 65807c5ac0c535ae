# Repeated keys, fences and foreign states

## The problems

1. `Decide` recomputed the result of a repeated key. After a deploy it returned another result, or `idempotency_key_reused` with
   `Committed` false for a purchase that had committed. A new trace ID in the metadata did the same to plain appends.
2. A paused owner could commit a command after another process had refused its key. A test that pauses the owner inside the
   decider shows that late commit.
3. A refusal after any lost run was `outcome_unknown`. `Handle.Close` sends no replies, so the normal exit of a peer caused it.
4. A process took folded states from its peers. After a state field was renamed, 9,096 of 5,000 seats were sold.
5. States kept the caller's buffers, and results could expose a cached state to the caller.

## Receipts

The record has an optional extension with a result and a command hash. Records without one keep their bytes. The extension comes
before the events, because the summary cache requires the last event to end the record.

| Option for ignoring metadata | Outcome |
|---|---|
| Remove metadata from the digest | Rejected. Indexes on disk hold the old digest, so old keys would need a second path anyway |
| Send the stored record to the gateway when the digests differ | Rejected. A small request could fetch 9 MiB |
| The key's partition summarizes the record when the digests differ | Chosen. No index changes, a first append pays nothing, and the summary also gives the last position and the receipt |

A restore still compares metadata, since it must reproduce the history.

The command hash is computed by reflection, not from the encoded command: JSON loses unexported fields and changes when a deploy
adds one. If the hashes differ, the command is replayed on the original state and its events are compared. That recognizes a trace
ID inside the command. Stored JSON is decoded strictly, because a renamed field would silently become zero. The price is that a
removed field gives `ErrResultUnavailable`. A generated key stores no receipt, since no later call can repeat it.

## Fences

| Option | Outcome |
|---|---|
| A run may commit only on the state that its caller saw | Rejected. Every member of a chain sees later events |
| A run may commit only while its origin's session lives | Rejected. A canceled call in a live process is not covered |
| A durable record per refusal | Rejected. A sold-out show would write for every buyer |
| A fence in the leader's memory, ordered by position | Fails on an idle store. It either admits the old run, which other code can accept on the same state, or blocks the key until some event commits |
| The same, ordered by (head, Raft log index) | Chosen |

None of the rejected options was built. A fence costs one commit request, as did the key probe that it replaces.

Claim: if a fence for key K answers "not committed", no run commits whose token was taken before that lookup began.

1. A token is a committed position with index 1, or comes from a verdict, which is released only after its entry has committed.
2. The fence is decided later, in an uncommitted entry, and takes that entry's index and the leader's speculative head. Neither
   decreases along the log, and the index is greater than any in a token. So the token precedes the fence.
3. A run that is decided before the fence and commits is found by the fence's key check, which is that of every append.
4. A run that is decided after it meets the fence, or a floor that does not precede it. A leader raises the floor when it drops
   fences, and a new leader starts with its own first moment, which follows every committed fence.
5. Only the caller's process takes a token for a command, and checks afterwards that the call has not ended. An owner cannot renew
   it. So all runs of an ended call, and the lost runs of the present one, have tokens from before the lookup.

Two calls that overlap are concurrent, and the later commit of one is linearizable. `recover-sequencer` is outside the claim.

The floor costs the commands in flight at a change of leader one more round trip to their origin. That cost was not measured.

## Refusals that are final for running calls

The claim above covers ended calls only. A call that was still running took a new token and committed after another call had been told
"sold out". And only `Decide` fenced: after `limit_exceeded`, a delayed first send could commit once a refund had made room.

No protocol without clocks can both stop every earlier call and admit every later one. Take an idle process whose messages are
delayed. Whether its call began before or after the refusal, it and the cluster see the same messages.

| Option | Outcome |
|---|---|
| A refused key stays refused for ever | Rejected. It writes for every buyer of a sold-out show, and breaks the documented loop that reuses its key after a conflict |
| Any token before the fence fails the call | Rejected. A repetition on another process would fail, however late it comes |
| Order calls by wall-clock timestamps | Rejected. It needs synchronized clocks |
| The token dates from the start of the call, and is renewed only if the call is younger than the fence | Chosen. It compares two durations, and only for running calls. A wrong clock gives the old, linearizable behaviour |

None of the rejected options was built. The choice has two consequences:

- Fences moved into the Raft log, at 8 bytes each. A new leader's floor is younger than every call in flight, so it would have failed them all.
  A change of leader now outdates no token, and the executors' minimum token is gone.
- A conflict with a caller's key takes a commit request instead of a head request and a lookup, since an earlier call may have another condition.

The fence is checked last. Checked first, it would answer `fenced` to the resend of a call whose `limit_exceeded` was lost.
An owner does not fence an error that the origin must compute again, because the call would then stop itself.

A failing query or fold now ends with a fencing lookup too. That made a decision replay from a snapshot run for the first time, and the
simulation found that such an entry had no `changedAt`, so the replay started from a later state.

### Why elapsed time stays

The requirement has two halves: a call that began before a refusal of its key never commits, and a call that begins after it may.
No protocol meets both without measuring time, at any number of round trips.

1. In run E, process P begins a call, and all its messages are delayed. Another call with the key is refused. P's messages then arrive.
2. In run L, the refusal comes first. P then begins the same call, and its messages arrive at the same moments as in E.
3. P takes the same steps and receives the same messages in both, and so does every node. Only the time between P's steps differs.
4. So without a clock both runs have one outcome. If it is a commit, E breaks the first half, and otherwise L breaks the second.

A round trip at the start of each call does not help, since that is the delayed message. It only redefines the start of a call as
the arrival of its first message, which is what a caller without a token gets already. Giving up the second half needs no clock. But the
ordinary retry on another process would then fail with `fenced` until that process has heard of the refusal.

So the clock stays, and decides only between two linearizable outcomes of calls that overlap. These hold with any clock: a key commits
at most once, an ended call never commits after a refusal, and `fenced` means that no send of the call commits.

## A fence names its call

A call whose refusal was lost runs again. If it now had events, it met its own fence, which is younger than the call, and failed.
86835b6 hid that in Go behind a flag and the code `unavailable`. Workers and plain appends with limits got an untrue `fenced`.

| Option | Outcome |
|---|---|
| A fence admits the sends of its own call | Rejected. It exists to stop those too: a lost run would commit after a refusal that was delivered |
| The verdict names the call of the latest fence | Rejected. A call's own fence would hide an earlier one of another call |
| Every send has a random call ID, and the age in a verdict is that of the latest fence of another call | Chosen. The clients' rule is unchanged, and only a running call renews its token |

The ID has 32 bits and costs 5 bytes in a commit request. Equal IDs for one key give the outcome of a wrong clock. The simulation now
requires a fence of another call for every `fenced`.

## The position belongs to the key

`key_created_after` saved the lookup of a generated key, but a resend with a higher value committed twice. A worker could do the same with `isNewKey`
and a later token.

| Option | Outcome |
|---|---|
| Trust the field if the key ends with it | Rejected. A first send without the field may commit before that position |
| Read the position from the key, in every send | Rejected. An import gives keys new positions, and a user's key may have that form |
| The same, if the key also names this cluster | Chosen. The sequencer refuses a position beyond the head, so the key commits after it |

Such a key is up to 20 bytes longer. `isNewKey` now counts only for it. The other fields that a caller supplies (positions, seen counts, tokens
and call IDs) can weaken only the checks of its own call, and none can make a key commit twice.

## States

A hash of the executable does not cover a fold that closes over configuration, and a wrong state outlives its sender. So states are
no longer exchanged: snapshots and the states that came with turns are deleted (both exist in 6f562e1). A new owner reads the item's
events, and the holder of a turn reads those that it lacks. Commands are forwarded only between equal executables, deciders and folds.

## Cost

On one core, for a purchase with 6 fields and 200 bytes of data: the command hash takes 655 ns on the caller's goroutine, and the copy
of the event 284 ns on the engine's. Encoding the result takes 329 ns, which a forwarded command paid already. The receipt adds 12 bytes
to the record.

`bench onsale` at 60,000/s ran on a host with a load average of 20 to 220, too busy to compare latencies. The new code had the higher
p99 in 7 of 8 pairs, and it usually ran at the higher load. No run had a violation. In the last 6 pairs, network bytes per commit were 704 to 743 before and
751 to 864 after. The time that a new owner needs for a long history was not measured.
