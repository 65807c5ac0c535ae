# The old copy of a first node was refused, and so never stopped

**Found by** an independent tester (a model), core.

**How it showed.** A cluster grew from one node, and that node restarted once. It later [led alone on a copy from before the growth](bug-old-roster-leads-alone.md), while the others
were paused. It should stop at the first contact. It stayed ready and healthy instead, and sold a seat again 20 s after they had resumed.

**Cause.** Two fixes cancelled each other. The node registered in its own log, with a lower incarnation than the true map had for it. The others took it for a
[replaced process](bug-replaced-process-keeps-voting.md), and closed each connection before any frame. All of its evidence came in frames.

**Fix.** The hello of a dialer names the node that it has dialed, and that node's incarnation in its map. An only voter with a lower one in the same history stops as divergent.
Any other process ignores it: it has no majority, and a supervisor's restart would let it displace its replacement.

**Test.** `node.TestOnlyVoterStopsAtTheHelloOfAPeerThatRefusesIt` and `transport.TestRefusedProcessLearnsOfTheLaterRegistration`. The tester's script passes.

**Cost.** 10 bytes and a node name per handshake, in peer wire version 10.
