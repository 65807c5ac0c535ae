# A node that was cut off ended its subscriptions after 7 s instead of 5

**Found by** the developers (models).

**How it showed.** One of three processes was cut from its peers. Its subscriber got `error` after 7.0 s, in both runs.

**Cause.** The head became stale only when a poll failed, and each takes 3 s to fail. Subscribers then noticed that once a second, and only between their reads.

**Fix.** The first failed poll starts a timer for 5 s after the last head. It ends a context, which ends all live subscriptions and their reads. The same case now takes 5.0 s.

**Test.** `TestSubscriptionsEndFiveSecondsAfterTheLastHead`.

**Cost.** An outage of 5 to 7 s now ends subscriptions, which the clients resume. One that is still catching up ends with its read's second timeout, as before.
