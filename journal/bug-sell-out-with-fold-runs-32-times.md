# A sell-out with refunds, a fold and a price tier runs a command 32 times

**Found by** an independent tester (a model), after [the fix of the wait](bug-sell-out-with-refunds-overloads.md). It also occurs without that fix.

**How it showed.** The query had two totals and a fold that never changes. The rule compared the show's total with its capacity and with a price tier.
Four processes had 100 callers each, and 20% of the commands were refunds. No answer was wrong.

| Variant | Commands with `overloaded` after 32 runs |
|---|---|
| Fold and tier | 82 of 107,491; 8 of 50,359; 5 of 42,907 |
| Fold only | 0 of 345,785 |
| Tier only | 0 of 127,822 |
| No refunds | 0 of 227,921 |

**Cause.** With a fold, the failure of an append is a final refusal only if it has fenced the key. A client requests that fence only while the total's failures have always led to a refusal,
and one failure at the tier ends that for the life of the handle (`continuedBits`). Each failed append then needs a check with guards. The next refund fails that check, and another buyer takes the seat before the next append.

**Open.** No fix was attempted. I would let a call request the fence for a total once its own run has refused after a failure of that total, whatever the handle has seen.
Its next append then commits or is refused, unless it fails at the tier. All three clients and `clients/vectors/totals.json` would change.

**Test.** `TestKnownBugSellOutAfterAFailureAtAPriceTierRuns32Times` is expected to fail. The same schedule ends in a refusal without the earlier failure at the tier.
