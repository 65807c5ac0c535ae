# A second run of Decide got the command as the first had left it

**Found by** an independent tester (a model), clients, as a lead; confirmed by the developers, and on real processes by a second such tester.

**How it showed.** A rule filtered its command's seats in place, with `free := seats[:0]`. After a conflict, the next run had the shifted seats beside the states of the original ones, and sold a sold seat.

**Cause.** The slices and maps of a command were copied once per call, and all runs shared that copy.

**Fix.** Each run gets its own copy. `Limits` still sees the command as `Decide` has left it, and every run sees what `Query` has changed.
The target of a pointer is the caller's own memory and keeps its identity, so a rule that writes to it still changes the next run, as in a plain loop.

**Test.** `TestEachRunGetsTheOriginalCommand` in `client/decide`.

**Cost.** One more copy per run of a command with slices, maps, pointers or interfaces; not measured. Other commands pay nothing.
