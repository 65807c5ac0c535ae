# A chain member or a new key without a token passed every fence

**Found by** an independent tester (a model), requests.

**How it showed.** A chain member with its own key, or an append with `isNewKey`, waited for a lock in its gateway. Its key was refused through
another gateway, and it then committed: 9 of 9 keys.

**Cause.** The gateway supplied a token only if the append's own refusal would fence its key. Whether others can fence the key is another question.
The Go client had the same condition, and renewed the token of every `IsNewKey` append, although its caller knows that key.

**Fix.** The gateway supplies a token to every append with a caller's key. So does the Go client outside chains, and it renews a token
unconditionally only for a key that it generated itself.

**Test.** `gateway.TestEveryAppendWithACallersKeyHasAToken`, `client.TestFenceStopsANewKeyOnlyIfTheCallerKnowsIt`.

**Cost.** Plain appends of the Go client now carry a token and a call ID. The first one of a client that has been idle for over 131,072 refusals is sent twice.
Speed was not measured.
