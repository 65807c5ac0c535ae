# `permission_denied` on a wrong estimate, and `outcome_unknown` outside the scope

**Found by** an independent tester (a model).

**Symptoms.**

1. A rule that opens an account with its first deposit failed for ever under a token that may only append deposits, although the account was open.
2. A worker's command outside the token's scope, under a key that another command had committed, got `outcome_unknown` for ever.

**Causes.**

1. The gateway tests the scope before the guards, so the client never learned that its estimate was wrong. Only `invalid_argument` was confirmed by a check.
   The executor also answered with the denial of a run on a cached state, without a check. That was shown only in a unit test: against a real node, the tried cases had read the fold again.
2. Every error of a replay counted as unknown, because the key was known to have committed. TypeScript and Python did the same in the caller.

**Fix.** A denied append is treated as an error of the rule: it is the answer once a check has confirmed what the run saw. The executor runs the command again, and sends a check in place of an equal append.
A replay whose read or append is denied or invalid has not given the committed events, so the answer is `idempotency_key_reused`.

**Wrong guess.** Marking the executor's entries as stale and accepting the second denial is not exact, because that run may depend on members in flight.

**Tests.** `TestDeniedAppendFromOldStateIsNoAnswer`, `TestDeniedCommandWithUsedKeyHasDefiniteError`, `TestDeniedAppendOnACachedStateIsConfirmedByACheck`, `scopes.test.ts`, `test_scopes.py`.

**Cost.** A denied command takes one more request, and in the executor one more run.
