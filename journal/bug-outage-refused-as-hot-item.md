# Without `TrustsPeers`, an outage was reported as an overloaded item

Found by an independent tester (a model), with four processes, 200 commands/s on one folded show, and restarts of all nodes.

**How it showed.** 2 to 4% of the commands got `overloaded`, with the advice to compare a total. The item serves 800 a second.

**Cause.** The bound on waits exempted only commands that were pausing before a retry. Those that waited for a lock or for admission counted as late after 0.5 s of the outage.

**Fix.** It uses the executor's detector of outages, as the other bounds do. A real overload that follows an outage is therefore refused later, by at most the length of that outage.

**Test.** `TestWaitDuringAnOutageRefusesNoCommand`. The tester's run then failed none of 9,412 commands.
