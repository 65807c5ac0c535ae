# The PostgreSQL recipe stopped for good

**Found by** an independent tester, a model.

**U+0000 in an email** failed every transaction, since `text` cannot store it. The recipe now stores U+FFFD. Data that it cannot decode ends it with the event's position, instead of repeating the failure.

**A paused instance** kept the lock on the cursor's row. Others now stop waiting after 3 s, and end a session that has held the lock that long while it waits for its client.
`idle_in_transaction_session_timeout` was not chosen, because a session in the middle of a batch is not idle. All instances must use one database role.

**Tests.** `TestNulCharacterDoesNotStopTheModel`, `TestInstanceTakesOverFromOneThatPausesInItsTransaction`.
