# Admission at the caller

## Problem

Beyond its capacity the system lost a part of its rate, and the hot show nearly all of its own. Three causes:

1. **A refusal cost as much as a purchase.** A call was hashed, decided, encoded and queued, and refused 300 ms later. Routed ones were even forwarded, and refused by their owner.
2. **The backlog grew for 2 s, whatever its size.** At several times the capacity that is 131,072 goroutines and 1.6 GB per process. Collections scan their stacks, and each tick scanned the queue under the client's mutex.
3. **A deep queue starves a chain.** A trace of the owners showed the hot one with 3,200 appends in flight at 300 ms. Above 200 ms an executor's window is its base size, which hardly follows its demand.
   Its queue then moved the show to another process, which had to read the history, and whose limit for the route grew from almost nothing by a quarter per second.

## Design

One window per process and decider, in front of all work (`internal/decide/driver/admission.go`). Routed commands wait for it in their order of arrival. In an overload, calls beyond it are refused before their query.
It knows no items, so shares are kept by construction. The client's rule for the start of an overload is shared with it, and now takes 0.5 s if the backlog is large.

| Version | Result, `decide` style at 400,000/s on five server cores unless stated |
|---|---|
| Before | 50,000 to 99,000/s, of which 300 to 9,600 hot. Calls still failed 5 s after the end |
| Refusal at the entrance, after 2 s | No better. The first seconds had already moved the owner. `totals` recovered in 2 s, not in over 5 |
| Commands also wait for the window, which shrinks if three quarters of the answers are 200 ms late | 137,000 to 273,000/s, but the hot show got 0 to 15,000 in most seconds |
| If half are 150 ms late | 201,000 to 359,000/s, 15,000 to 54,000 hot |
| If half are 100 ms late (kept) | 220,000 to 277,000/s, 37,000 to 43,000 hot: its sixth |

A window that follows the latency would collapse behind a slow network, and stay there. So a halving that also lowers the rate is undone, and that latency becomes the new base.
My first version of this rule fired on the noise of a saturated machine, and the windows grew to 35,000. It now needs a demand that was served before, or the smallest window.

Turns of a lock without `TrustsPeers` are left out. They are slow without any overload, gain from large batches, and have [their own bounds](bounded-waits.md).

The rule of 0.5 s first failed 27,000 calls in a slow start, whose few results passed for the capacity. It now needs a client that has served a tenth of its backlog per second before.

## Measured

The machine had a load average of 25 to 70 from other work. Each figure is from one run of `bench onsale --surge`, with every answer checked.
The rates are those of the single seconds of a surge of 8 s, in thousands.

| Load | Before | After |
|---|---|---|
| `totals`, 900,000/s; nodes and clients share 20 cores | 163 to 257; no recovery within 4 s | 310 and 387, then 451 to 611; 16% hot; p99 12 ms in the second second after it |
| `totals`, 1,000,000/s on three server cores | | 124 and 188, then 196 to 223; 16% hot; p99 85 ms in that second |
| `decide`, 400,000/s on two server cores | 49 to 96; 5% hot; no recovery | 79 to 112; 14% hot; p99 141 ms in that second |
| `decide`, 600,000/s; 20 shared cores | | 321 to 451; 13% hot, but 5% in one second; p99 25 ms in that second |

The first two seconds of a surge are still slower, while the heaps grow. The hot show's share in the `decide` style is 16.5% without an overload, so it is not quite kept.
With one node stopped for 85% of 5 s, and then one client process for 3 s, no call failed in either style.

## Where the hot show loses its share

Surges of 10 to 16 times the rate, at a load average of 85 to 135, one run each. A temporary build counted each refusal by its cause.
In the two runs in which only origins refused, the hot item kept its share: 39.7 and 39.6% for 40%. With the real mix it got 12.5% for 16.7%, and all of the loss was refusals by its owner.

| Cause | Change | Result |
|---|---|---|
| The limit of the route had collapsed: it refused 4,700 commands/s with 122 pending, even after the surge. Commands that wait for a promo code count as missed turns and as the route's longest latency | An owned route without a lock has no such limit (kept) | None of those refusals instead of 25,000. The share of that run was 15.1% |
| Above a store latency of 250 ms, the executor's window stops only the hot owner, whose backlog then exceeds 1 s | Eight times the base window for owned commands | 14.3%: the latency of its appends doubled. Not kept |
| The coordinator moves the show during the surge. The new owner reads thousands of customers, and sells a sixth to a half as much for a second | None | |

The noise of these runs exceeds their differences, so only the count of refusals is certain. The share is still below a sixth whenever the owner's backlog reaches 1 s.
Keeping it then would mean throttling all other items to the rate of the slowest.
