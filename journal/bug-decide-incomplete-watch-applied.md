# Decide ran on a narrow item that lacked events

**Found by** an independent tester (a model), in seed 700396 of `simulation.TestSeeds`.

**How it showed.** A command's query had a narrow item, a customer and a show, before its route, the show. The narrow state had 16 of 41 new events, but the route's position, so the condition did not cover the others.
On real processes without a fault, six buyers with a map as state sold up to 200 tickets to customers with a limit of 100.

**Cause.** `loadInput` checked that the item's watch was complete, loaded the route, and applied the watch. Loading the route can apply a lock's grant at once: its note skips events,
and the missed events of a mutable state can overflow the watch. No release had watches.

**Fix.** The check is repeated after the route is loaded.

**Test.** `decide.TestNarrowItemBeforeItsRouteIsReadAfterANote`. The seed and the real case pass.

**Cost.** One read in that case.
