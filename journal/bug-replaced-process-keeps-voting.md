# A replaced process that resumed acted as the same voter

**Found by:** independent tester (a model), membership.

**How it showed.** A hung node was replaced under its advertised name, on an empty directory. When the old process resumed, it took back its connections, acknowledged entries, and even led. After two cuts the replacement, which lacked those entries, helped to elect a leader without them: acknowledged appends were lost, in 3 of 3 runs.

**Cause.** Recovery assumes that a start ends the previous process of its node. Nothing enforced that: the handshake named only the node, and a peer used the latest connection that the node had dialed.

**Fix.** The handshake names the process, by the nonce of its registration and its incarnation. A transport keeps only the connections of the latest process of each peer. One that has not registered counts as the latest while it is connected, because it may vote before it registers; after that the map decides. The old process is not ended, since a supervisor would restart it, and the two would replace each other in turn. It reaches no peer, so it is not ready and answers nothing.

**Test.** `TestOnlyTheLatestProcessOfAPeerStaysConnected`. Two further tests show that a dead process, or an incarnation of another history, excludes nobody.

**Cost.** 24 bytes in the handshake, in wire version 10. Two processes that both have not registered are ordered as [each peer meets them](bug-replaced-process-returns-to-lagging-voter.md).
