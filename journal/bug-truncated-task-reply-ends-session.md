# A truncated task reply ended its worker's session

**Found by** an independent tester (a model), clients.

**How it showed.** A proxy closed connections inside the bodies of task replies, twice per command, for four TypeScript workers with `trustsPeers`.
In three runs, 1, 4 and 5 of 10 commands ended with the `outcome_unknown` for two lost owners, and 12 to 18 sessions were lost. No answer was wrong.

**Cause.** The gateway removed the task before it read the body, and ended the session after a read error.
A resend during that read got `invalid_argument`, which tells a worker that an earlier send has arrived.

**Fix.** The task awaits a reply until a body is complete. An incomplete send gets `unavailable`. So does one that arrives while another is read, which keeps the bound of one body per task.

**Tests.** `node.TestTruncatedTaskReplyCanBeResent` and `node.TestResendDuringAnIncompleteTaskReplyGetsTransientError`. The tester's script lost no command and no session in three runs.
Behind a proxy that resets or truncates each connection every 5 s on average, 263 of 6,970 commands had ended with `outcome_unknown`. With the fix, 0 of 6,738 did (one run each, under different host load).

**Cost.** If no complete resend follows and the registration stays open, the session ends after the task timeout of 5 s instead of at once.

**Not covered.** A body that stalls on a connection that stays open at the gateway blocks the resends, so the task times out.
Reading several bodies at once would lift the memory bound, and replies are exempt from the node's budget for request bodies.
