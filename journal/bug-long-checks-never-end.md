# An append with many limits neither committed nor failed

**Found by:** an independent tester (a model), with 100 limits on two tags each, beside 26,000 events/s with 8 tags.

**Symptom.** No answer after 30 s.

**Cause.** The sums advanced more slowly than the head. The sequencer asked for a further check after each, over a longer range, and every reply counted as progress.

**Fix.** A repeated check that has run for 3 s ends with `unavailable` once the head has grown by as much as its own range.
The first check is exempt: it sums old events, whose cost says nothing about that of the new ones. So the refusal takes about twice its duration, and the append still cannot commit under that load.

**Test.** `TestRepeatedLongCheckEndsUnlessItGainsOnTheHead`.

**Cost.** None on the common path.
