# A test counted resends as unshared requests

**Found by** a model, which ran two copies of the TypeScript suite on two busy cores.

**Symptom.** "concurrent calls share requests and keep their own outcomes" saw 2 and 6 requests for one append of 5.4 MB, and expected one.

**Cause.** The test. A slow cluster answers with a transient error, or not within the attempt timeout, and the client then resends, as it should.

**Fix.** The test's attempt timeout is its retry timeout. After a response with a transient error, a request that only resends appends does not count. Any other request does, and the bounds are unchanged.

**Test.** With 24 clusters on one core, no run of 12 failed on the count, and two of those that passed had transient errors. Two runs exhausted the retry timeout of 60 s.

**Cost.** None.
