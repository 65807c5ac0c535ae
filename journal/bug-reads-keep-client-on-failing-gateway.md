# Successful reads kept a client on a gateway that failed all its appends

**Found by** an independent tester (a model), topologies.

**How it showed.** A gateway was cut from two of three storage nodes. A Go client that also read was still there 33 s later, and its appends ended as `outcome_unknown`.

**Cause.** The latest result alone decided whether a gateway was failing, so each successful read reset the failure.

**Fix.** The failure of an append is reset only by a successful append.

**Test.** `client.TestClientLeavesGatewayThatFailsOnlyAppends`. In the tester's case the client left after 3.5 s.

**Cost.** A client whose appends fail at every gateway now changes gateways even if its reads succeed, and each move interrupts its subscriptions for 100 ms.
A tester measured 20 interruptions in 8 s beside a lost partition. Such a client therefore skips the gateways that have failed in the last 10 s: `TestFailedAppendAloneCausesNoMoveToAFailedGateway`.
