# A truncated task reply failed valid commands with `invalid_argument`

**Found by** an independent tester (a model), reviewing [the resends of task replies](bug-lost-task-reply-ends-session.md), which exposed it.

**How it showed.** A proxy closed 20 connections of a TypeScript worker inside the body of a task reply. In two runs, 57 and 27 commands failed with `invalid_argument` or `outcome_unknown`, and were not resent.

**Cause.** The gateway ended the session with `invalid_argument`, its error for any unreadable body. Until the next registration, the client fails each send with the session's error.
Before the resends, the client had ended the session first, with `unavailable`.

**Fix.** A reply that cannot be read ends the session with `unavailable`, unless it is too large.

**Test.** `node.TestTruncatedTaskReplyEndsSessionWithTransientError`.

**Since then,** [the task awaits a resend](bug-truncated-task-reply-ends-session.md), and the session ends only without one.
