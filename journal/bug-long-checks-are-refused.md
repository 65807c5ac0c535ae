# An append with long checks was refused each time

**Found by** the developers; see [extreme-inputs.md](extreme-inputs.md).

**Cause.** The gateway had to answer within 15 s, before the Go client gives up on it after 20 s, and a resend starts the checks again.

**How it showed, and a first attempt.** One node with `GOMAXPROCS=4` on a loaded machine held 32,768 events with the same 64 tags. An append of 4,096 more, with 1,024 limits of two
of those tags, was `unavailable` after 15.3 s, and so was its resend. The attempt removed `maxRenewalCount`, so that an append is renewed for as long as its checks advance. One run each:

| Caller | Without `maxRenewalCount` |
|---|---|
| HTTP | Committed after 70 s |
| Go client | `outcome_unknown` after 20 s: "the gateway stopped responding" |

The expected failure then no longer occurs, but the change was not kept. The Go client still cannot append, a definite refusal becomes an unknown outcome, and the client cancels the
stream with all its other calls. Released clients have the same timeout, so a reply that reports progress would help only new ones.

Keeping the totals for a resend was not built. The resend may reach another lane or node, and a kept total that is wrong, as after a forced recovery that reuses positions,
would let an append exceed its limit. That is worse than the refusal.

**Fix.** Only a `Pipeline` stream keeps the limit, and its refusal names it. A single append over HTTP or gRPC lasts for as long as its checks advance.
So does one in an HTTP batch, which first kept the limit without need: a batch streams each answer at once, so a timeout of its request affects only the unanswered calls.
The Go client answers that refusal with a unary call, so its stream and its other calls are unaffected, and released clients still get a definite refusal.
On an overloaded machine the case above committed through the Go client after 129 s, and one more event then got `limit_exceeded`. Before, both were `unavailable`.

**Tests.** `gateway.TestAppendIsNotRefusedWhileItsChecksAdvance`, `api.TestBatchedAppendIsNotRefusedWhileItsChecksAdvance` and `client/long_append_test.go`.

**Cost.** The Go client repeats the first 15 s of checks. It does so [only within `RetryTimeout`](bug-long-append-is-resent-after-retry-timeout.md), and only its context then bounds the call.
A chain member, and a client with `DisableRetries`, still get the refusal.

**Open.** `TestChainMemberIsNotRefusedWhileItsChecksAdvance` is expected to fail. Lifting the limit for chain members is the first attempt above.
A decider could send a member without dependencies as a plain append. That was not built: the default `RetryTimeout` of 10 s ends before the refusal, so the client would not resend it as a unary call.
