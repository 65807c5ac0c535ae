# The benchmark's tests required a commit within 11 seconds

**Found by** a model, which repeated the Go packages at a load average of 100 on 32 cores.

**Symptom.** Four scenarios of `TestScenariosGiveRightAnswers`, all with `--trust-peers`, ended without a commit. The nodes' logs showed requests of 1 to 5 s.

**Cause.** The test. A run abandons its calls 10 s after the last arrival, and the test requires a commit so that its check is not empty. The other tests of the command require every answer within that time, and every event at a follower within 5 s.

**Fix.** The tests pass the hidden flag `--await-all-answers`. A run then ends when each call has returned and each follower has reached the head, and the client retries without a timeout. The assertions, workloads and seeds are unchanged, and late answers are now checked too. A run that hangs fails after 5 minutes.

**Test.** With all nodes paused for 13 s, a run of `hot-tag` has 0 of 188 commits without the flag, and 188 with it. The 29 scenarios at once on three shared cores pass 3 of 3 runs.

**Wrong guess.** That forwarding livelocks on a slow cluster. On one shared core, each run with `--trust-peers` that got past its history committed, at median latencies from 31 s.

**Limit.** In a second such run on one core, which is 29 times the default parallelism, the retries kept most requests above the nodes' timeouts, and no scenario ended in 5 minutes.

**Cost.** One hidden flag.

**A later report.** The test failed twice on 0.6 of a core, without a saved log. Five runs on one core beside a busy loop passed, with the default parallelism, 8 and 32.
