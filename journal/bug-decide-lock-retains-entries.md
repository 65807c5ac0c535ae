# A busy lock kept every item that it had covered

**Found by** an independent tester (a model), clients.

**How it showed.** Two processes sold with the item `promo:SUMMER AND customer`, always to new customers. Each heap grew by 600 bytes per commit, and the rate fell from 6,400 to 2,100/s in two minutes.

**Cause.** A lock pinned the entry of each item that had needed it until the lock itself was forgotten, which a contended one never is. Each request and release walked that list.

**Fix.** Whenever the list has doubled, from 16 entries on, the lock drops those that no decision uses.

**Test.** `TestBusyLockForgetsTheItemsThatNoDecisionUses` in `internal/decide`.

**Cost.** A dropped item that the cache does not keep is read again when it is next used. Not measured.
