# `fenced` was reported for a key that was never refused

**Found by** the developers; see [keys.md](keys.md).

**How it showed.** A call outlasted 131,072 refusals of other keys, which a sold-out show gives in under 3 s. It ended with `fenced`, which tells the application that another call
has had the final answer for this key.

**Cause.** The sequencer forgets old fences, and a floor then stops every older token. The verdict did not tell the floor from a fence of the key.

**Fix.** The verdict says so, as `isFenceAssumed`. A younger call renews its token as before. An older one still must not commit, since its key may be among the forgotten ones.
Whoever marks the start of the call now ends it as `unavailable`, and does not send it again: the Go client, `Decide`, the TypeScript client, or the gateway for a call without a token.
That is true in both cases, and any earlier call could already end with it. The code on the wire stays `fenced` for a send with a token, because released clients renew only after that.
A `Decide` command that met an outdated token while its handle closed also reported `fenced`, and is now `unavailable`.

The call still fails needlessly. A call can be delayed without bound while refusals continue, so only unbounded storage can admit it. These were considered and not built:

| Option | Why not |
|---|---|
| Fences on disk | Exact only if they never expire, and travel to every new voter. That is a second replicated store beside the snapshot, for answers that are now true |
| Keep fences for the 30 s of a call | Deadlines are the caller's choice. At 50,000 refusals a second that is also 1.5 million fences on every voter, whatever its memory setting |
| Delay refusals while the table is full | It limits a sold-out show to about 4,400 answers a second |

Voters have since got [summaries](lasting-fences.md), with which a call outlasts over 2 million refusals.

**Test.** `sequencer.TestKeyThatWasNeverRefusedIsNotFenced`, `resend.TestUnprovenFenceEndsACallInDoubtAsUnavailable`, `decide.TestCommandIsFencedOnlyByAKnownRefusal`, and one in `resend.test.ts`.

**Cost.** A call whose key was refused, and which outlasts that many further refusals, is `unavailable` instead of `fenced`. A client of an earlier release still reports `fenced`.
