# A lost task reply ended a TypeScript worker's session

**Found by** a developer (a model), in a test run on a busy machine.

**How it showed.** "lost requests and answers behind a load balancer cost only time" failed in 1 of 3 runs with `outcome_unknown` and a `retryAfterMs` of one minute, the answer for two lost owners.

**Cause.** The client ended its session after any failure of a task reply, even if only the acknowledgment was lost. To the other workers, that is a crashed owner.
Two such losses under one forwarded command made it a suspect that is not resent. This follows from the code and the error; the failed run was not traced.

**Fix.** The client resends the reply while the session lasts. A gateway takes one reply per task and refuses further ones, so a resend changes no state. The task does not run again.

**Test.** "a worker keeps its session if the request of a task reply is lost", and the same for the response, in `worker.test.ts`. The first test is unchanged, and passed 20 of 20 runs at a lower load.

**Cost.** A worker whose stream works but whose replies never arrive changes its gateway after the task timeout of 5 s, instead of at once.
