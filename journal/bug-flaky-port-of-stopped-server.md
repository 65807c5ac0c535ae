# A test reached another test's server on the port of its stopped one

**Found by** a model, which ran many test processes at once. It failed once in about 25 runs.

**Symptom.** `TestUnreachableClusterIsUnavailable` connected to a server that it had stopped.

**Cause.** The test. The kernel had given the free port to a server of another process. Several tests of the client stop such a server and expect refused connections.

**Fix.** `apitest.StartServer` reserves its gRPC port until the test ends, as the tests with real nodes do. `apitest` lies inside the server layer, so the test of layers now permits this one import.
The transport's tests reserve their ports too. TypeScript's "a refused connection is a definite failure" uses the local port of an open connection. No assertion has changed.

**Test.** In a network namespace with 1,500 ephemeral ports, beside 16 processes that start servers, 10 of 300 runs failed before and none afterwards.

**Wrong guess.** That copies of the test alone would show it. Their servers live too briefly to answer.

**Cost.** None.
