# After a worker's close, other nodes reported that the decider has no worker

**Found by** an independent tester (a model), clients.

**Symptom.** In a rolling deploy, up to 981 of 17,946 commands got `unavailable` with "no worker has registered", although one ran.

**Cause.** A node remembers for 1 s which gateway has a worker, and passed on that gateway's refusal.

**Fix.** That refusal has a header, at which the first node searches again. A command that a closing worker has not started goes to the next one too.

**Test.** `TestCommandFindsAnotherWorkerAfterOneHasClosed`.

**Cost.** The forwarding node holds the command's body, within its budget for requests.
