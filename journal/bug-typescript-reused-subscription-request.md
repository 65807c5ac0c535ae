# subscribe read its request at the first iteration

**Found by:** an independent tester (a model), clients.

**Symptom.** A loop created four members of a group from one request object, and iterated them afterwards. All were the last member, so 75 of 100 events were never delivered.

**Cause.** `Client.subscribe` was an async generator, whose body starts at the first `next()`. The developers found the same mistake in `Client.decide`,
which copied the query at the call, but read `evolve` and `decide` later.

**Fix.** Both read their arguments at the call. An invalid request of `subscribe` is still thrown by the first iteration.

**Test.** `clients/typescript/test/inputs.test.ts`: "subscribe uses its request as it was at the call" and "Client.decide uses the functions that its decider had at the call".

**Cost.** None.
