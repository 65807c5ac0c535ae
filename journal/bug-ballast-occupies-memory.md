# The garbage collector's ballast sometimes occupied memory

**Found by** an independent tester (a model), requests; and once by the developers, in [a plain run](runs-one-machine.md).

**How it showed.** Eight legal HTTP appends seemed to take a node of 256 MiB to 462, and a node of 2,048 MiB once reached 3,551. The requests were not the cause:
9 of 150 idle nodes of 256 MiB exceeded their setting right after the start.

**Cause.** The ballast was allocated with `make`, on the assumption that it is never written. The Go runtime clears a large allocation in full if it includes
one page that was used before and not yet returned to the system. That depended on the collections during the start.

**Fix.** The ballast is the buffer of a `strings.Builder`, which is allocated without clearing. None of 150 starts then exceeded the setting.

**Test.** `TestBallastOnReusedPagesOccupiesNoMemory`, in `internal/server/node`.

**Cost.** None.
