# One token got the calls of the others refused or delayed

**Found by:** an independent tester (a model), on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| HTTP/2 requests were refused | The pool was charged before the context had the token | The charge names the token | `TestHTTP2RequestsOfOneTokenLeaveCapacityForAnother` |
| New chains were refused | One count for all tokens | `credit.TokenQuota`, with the rule of the memory pools: a token holds at most seven times what is free | `TestChainsOfOneTokenLeaveCapacityForAnother` |
| New workers were refused | The same | The same | `TestWorkersOfOneTokenLeaveCapacityForAnother` |
| Scoped key lookups waited | One queue for all tokens | A queue per token. The read budget bounds their memory | `TestScopedKeyLookupDoesNotWaitForThoseOfAnotherToken` |
| A rotation ended another token's forwarded command | A node closes the connections of a revoked token, and forwarded requests shared them | A connection pool per secret | `TestForwardedRequestsOfTwoTokensShareNoConnection` |

Evicting the heavy token's chains would keep the whole table usable, but fails commands that are already admitted.

**Cost.** One token has 14,336 chains per lane instead of 16,384. It still has 512 workers, so a node has up to 586. Nodes open connections to each other for each token that forwards. Time was not measured.
