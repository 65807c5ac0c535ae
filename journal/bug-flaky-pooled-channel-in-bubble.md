# A test under synctest waited on a pooled channel

**Found by** a model, which ran the client's tests with `-test.shuffle`.

**Symptom.** `TestAppendsThatShareAContextEndWithIt` hung until the timeout of the package.

**Cause.** The test. `Append` takes its channel from a `sync.Pool`. One that an earlier test has left there is outside the bubble, so a wait on it is not durable, and `synctest.Wait` never returns.
The default order passed only because no earlier test filled the pool. Any new test in a file with an earlier name could have changed that.

**Fix.** The test first empties the pools with two collections. Its assertions are unchanged. The other pools with channels, in `client/decide`, are used in no bubble.

**Test.** `go test ./client -run 'TestEventsRoundTrip|TestAppendsThatShare' -count 3` hung before. It passes with `-count 50`.

**Cost.** None.
