# Commands stay unanswered in two simulation seeds (open)

**Found by** the developers, in 90,000 new seeds.

**How it showed.** At `59d8e77`, seeds 21012344 and 21066797 left 23 and 16 commands of one process unanswered after 60 s. It was not reproduced on real processes.

**Cause.** Not traced.

**Fix and test.** No fix was attempted, and no test shows it yet.
