# A long append of the Go client trusted a bare position

**Found by** an independent tester (a model), in a review of [long checks](bug-long-checks-are-refused.md).

**How it showed.** An append with a position of the lost history and checks of over 15 s began shortly before a restore ended. It committed, and a seat was sold twice. With short checks it was `invalid_argument`.

**Cause.** The unary call that repeats such an append dropped the `position_origin` of the pipelined one. The client names its cluster in every call, so the node trusted the position.

**Fix.** That call sends `Tagstore-Bare-Positions`, which gRPC now honours as HTTP does.

**Test.** `client.TestUnaryAppendKeepsThePositionOrigin`.

**Cost.** None.
