# A busy Go client took its own backlog for a silent gateway

**Found by:** an independent tester (a model). Under overload, 44 of 44 sessions that ended with "the gateway stopped responding" had unread bytes in their socket.

**Symptom.** With 20,000 runnable goroutines and an idle gateway, all 80 appends ended with `outcome_unknown`. Each new session ended in the same way.

**Cause.** Silence was measured by the reads of the process. A timer's goroutine runs at once, while the socket's reader waits in the global run queue, here for over 400 ms.

**Fix.** A tick counts as silent only if the kernel has no unread byte, for sessions and for the ranges of long reads. Unread bytes do not reset the count, because those of a proxy may be its own pings.
Windows has no such check. TypeScript and Python detect no silence of this length: their timeouts are the caller's, and last seconds.

**Test.** `TestSessionIsNotSilentWhileItsSocketHasUnreadBytes` and `TestRangeIsNotSilentWhileItsSocketHasUnreadBytes`.
