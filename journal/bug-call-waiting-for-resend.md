# A Go call that waited for its resend ignored its context

**Found by:** independent tester (a model), Go client; the two errors about fences were its leads.

**How it showed.** Callbacks of canceled `Async` calls ran up to 487 ms late, against the promised 100 ms. A call that was canceled after a renewal of its fence token reported `fenced`, although its key was not refused during the call. And that renewal resent the call despite `DisableRetries`.

**Cause.** Only the timer of the resend knew the call. An abort reported the last error, whatever it was.

**Fix.** The client keeps those calls in a set, which each tick checks. An abort after a renewal is `unavailable`, or `outcome_unknown` if an earlier send was in doubt.

Omitting the renewal under `DisableRetries` was tried and undone. A reviewing tester (a model) showed that, once a cluster has forgotten a fence, the first keyed append of every new client then fails. A send with an outdated token writes nothing, so the renewal stays, and the manual now says so.

**Test.** `TestCallThatWaitsForItsResendEndsWithItsContext` and `TestDisableRetriesStillRenewsAnOutdatedFenceToken`. In the first case, the last callback now ran after 84 ms.

**Cost.** One map entry per waiting call.
