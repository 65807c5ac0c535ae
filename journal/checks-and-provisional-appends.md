# Checks and provisional appends

## The problem

A rule that compares totals runs on estimates, and its comparisons travel as limits. A prototype did that with the existing appends and counts, and showed three gaps.

1. `limit_exceeded` named one total, so a run with three wrong estimates took four requests.
2. It fenced the key. Each run therefore had to be a new call, and a buyer who was told "sold out" could still be charged by a concurrent one.
3. A refusal was confirmed by a count, which neither tests nor fences the key.

## Options

None of the rejected ones was built.

| Question | Option | Verdict |
|---|---|---|
| A run that fails | It fences, and the next run renews its token | Rejected. It costs a fence per run, and stops concurrent calls although nobody was refused |
| | It fences nothing, and the call ends with a check | Chosen |
| The form of a check | An append without events | Rejected for plain callers. An empty list is usually their bug, and must stay an error. The result also needs a receipt, and the read right |
| | An operation of its own, which the gateway runs as that append | Chosen. The fencing lookup became the check without guards |
| Which failures have all totals | Every `limit_exceeded` | Rejected. Hand-written limits of a sold-out show would pay for sums that the leader now skips |
| | Those of provisional appends and checks | Chosen |
| A check that holds | It returns its totals too | Rejected. The estimates were good enough, and most limits hold without any sum |

## Why no run commits after the final answer

All runs of a call carry one token T, taken at its start, and one call ID. A run may be delayed anywhere, and for any time.

1. The sequencer tests a key before any guard, in one order with all commits. So at most one run of all calls with the key commits, and its guards hold at its position.
   Each later run or check learns of that commit, and the call answers with the stored result. This covers a lost run that commits while the rule runs again.
2. Otherwise the call ends with a check that holds. Its log entry fences the key at (head, index of the entry). The key is unused there, by 1.
3. Every token that a client held by then came from a committed entry, so it precedes the fence. That includes T and each renewal of T, because the
   call renews only between sends, from an error that it has received, and sends nothing after its answer.
4. A run that is decided after the fence is therefore `fenced` if it passes its guards. Every voter has the fence, or a summary or floor that does not precede it.
5. A check can be lost after it has fenced. Its resend may fail, and the rule may then produce events. That run meets the call's own fence, which has its ID, and renews its token.
   No refusal was delivered, so nothing is contradicted. A check that arrives after the end of its call can only stop more calls.

A refusal on the totals of a failure at position P needs only the check without guards. The decision is true at P, which was the head during the call. The key is unused
at the later fence, and so at P. With a generated key and no send in doubt it needs nothing: no other call has the key, and every send was answered.

A provisional `limit_exceeded` does not settle an earlier send of the same request, which a refund may admit. The Go client reports `outcome_unknown` then. A conflict is permanent, and does settle it.

A call must not adopt the token of a failure or a heartbeat while it runs. That token may follow the refusal of another call.

## What else had to change

- A gateway skipped the prepare of every append whose limit had failed on that item in the last second. A used-up promo code is followed by appends with the opposite
  bound, which hold, so each took a second commit request. It now skips only if the last refused total fails the new bounds.
- In a sold-out cluster the head stands still while fences advance, and a client without errors learned no new token. Heartbeats and HTTP responses now carry one, also for a new client.
- The condition of a fold that rarely changes has an old position, and took a lookup per append, or one per partition without a tag. Equal ones of an epoch now share a scan.
  A cache of unchanged ranges in the lane would save the last lookups too, but moves the positions back into the window, where the leader pays for them. It was not built.
  The leader passes such a condition without a sum if no recent event has its types. Neither gain was measured by itself.

## Measured

Three nodes and the clients on one 32-core machine with a load average of 40 to 97, so small differences mean nothing.

| Load | Result |
|---|---|
| `bench onsale --style limit`, 60,000/s, four alternating runs of 5 s | Server µs per purchase: 70, 73, 78, 52 before; 64, 85, 67, 56 after |
| `BenchmarkLeaderLoop`, four alternating runs | ns per purchase: 655, 799, 904, 805 before; 687, 898, 783, 721 after |
| `bench onsale --hot-share 1 --seats 60000`, 100,000/s for 8 s, one run | Sold out exactly, and all 799,290 answers were right. p99 48 ms for purchases, 17 ms for refusals |
