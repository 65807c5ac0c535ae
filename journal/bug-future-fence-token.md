# A fence token beyond the head passed every fence

**Found by** an independent tester (a model), requests, from the code. The developers reproduced it.

**How it showed.** After a fencing lookup, an append with that key and a token that the cluster had not reached, as from another history, committed.
`1.2x` was accepted as a token.

**Cause.** The sequencer compared the token only with the fences, and `Sscanf` ignores trailing text.

**Fix.** Such a token is `invalid_argument`, like a position beyond the head, and a token must be two numbers and nothing else.

**Test.** `TestFenceTokenThatTheClusterHasNotReachedIsRefused` and `TestMalformedFenceTokenIsRefused`, in `tagstoretest`.

**Cost.** One comparison per request. Speed was not measured.
