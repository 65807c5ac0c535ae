# Errors about a key named positions outside the token's scope

**Found by** a reader of the code (a model), and shown in tests with faulty replies. It was not seen on real processes.

**Symptom.** A scoped token looks up or reuses the key of an append that is hidden from it. If a replica lacks that append, or its reply does not decode, the message had the position.

**Cause.** The gateway withholds the positions of a result and of `idempotency_key_reused`, but passed other errors on. Four come from the lane's lookup of the key, and two from the read with which the gateway tests the scope.

**Fix.** The lane's errors about a key name no position. An error of that read keeps its code and delay, and gets a fixed message.

The other messages of the lane, the API, subscriptions and workers that have a value were read too. They have the request's own values, the head, partition numbers, or events and totals that an admitted item matches.
The failed read of a query can name the position of an undecodable event outside it. That tells only that the position exists, which the head does too.

**Tests.** `TestFailedLookupOfAKeyNamesNoPosition`, `TestFailedReadOfAKeyRevealsNoPositionToAScopedToken`.

**Cost.** Those messages tell an operator less. Status names the damaged files.
