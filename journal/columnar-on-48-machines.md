# The columnar write path on 48 machines

## Questions

On one machine, 24 storage nodes of [the slice](columnar-epochs.md) stalled at 330,000 purchases/s after about 20 s. They shared one disk and 32 threads with the clients,
so that machine cannot tell a shared resource from a fault of the design, and its disk cannot hold a ten-minute run.

1. Does the stall also occur when each node has its own disk and cores?
2. Does the peak hold for ten minutes, and which role's cost drifts?
3. Which role saturates first at 600,000/s?

The target names 48 machines of 2 cores, so no smaller cluster answers the second question.
