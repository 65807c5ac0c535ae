# A canceled command waited behind a long queue

**Found by** an independent tester (a model), clients.

**Symptom.** With `TrustsPeers`, during an outage, the callback of a command with a timeout of 100 ms ran after 9 to 10 s. 10,000 commands were before it.

**Cause.** Each tick checked the first 2,048 commands of a queue, and never the others.

**Fix.** Each tick continues where the last has stopped.

**Test.** `TestEndedCallIsAnsweredBehindALongQueue`.

**Cost.** The oldest commands are now checked once per pass too, which takes a tick per 2,048 commands.
