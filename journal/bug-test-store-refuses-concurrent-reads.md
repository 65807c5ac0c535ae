# The store of `tagstoretest` refused 256 concurrent HTTP reads now and then

Found by a developer (a model), as a failure of `TestEveryRowRunsOnARealStore`. Under load it failed 3 of 48 runs, with `overloaded` for calls or connections.

**Cause,** by reading. That store had the least `memory`, 128 MiB. Since the shares draw on [common memory](memory-plan.md), pages can take all of it, and calls then have a minimum of about 20.

**Fix.** It has 512 MiB, which it does not preallocate. The unchanged test then passed 96 of 96 runs. A node of 128 MiB still refuses such a burst with `overloaded`.
