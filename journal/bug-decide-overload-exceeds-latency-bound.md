# Accepted commands can wait too long in an overload (open)

**Found by** the developers (models), with further seeds of `TestIsolatedSaleAboveItsCapacityRefusesTheExcessAtOnce`.

**How it shows.** At twice the capacity of a lock, 4 of 72 seeds fail. In three, the longest wait is 5.05 to 5.09 s instead of at most 5 s; it is usually 3.5 s.
In one, a command of the last 2 s waits 2.001 s instead of at most 2 s. At `54f9841`, 16 of 72 seeds failed.

**Cause.** Not traced, and no fix was tried. From reading: each process accepts 1,024 commands before it refuses any, and limits its queue
by the answers of an earlier period. Neither bounds the wait exactly.

**Test.** `TestSaleAboveItsCapacityBoundsItsLatencyInEverySeed` is expected to fail. It stops at the first of 200 seeds that exceeds a limit.
