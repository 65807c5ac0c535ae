# TypeScript copied the objects of a command that the rules reached only later

**Found by:** the developers.

**Symptom.** `command.tier === getTier(name)` was false if the cache behind `getTier` was filled after the first command.

**Cause.** A command kept only those of its objects that one search, at the first command, had found in the rules' reach.

**Fix.** A handle keeps all objects of its own commands. The rules first run on copies of those that the search did not find, and then on the caller's own,
unless they have changed or frozen a copy. Such rules still get copies of late objects.

Still open with `trustsPeers`: the one search decides whether a peer may run the command on a copy. The origin now decides again on the real objects,
so a difference can be detected, but after the commit. A search per command would be exact; it took 6 to 16 ms for two functions and about 200 ms with
80,000 objects. Never forwarding an object is exact too, and is the default.

**Test.** `clients/typescript/test/states.test.ts`: "a command keeps the identity of an object that the rules reach only later". The open case is an
expected failure in `known_bugs.test.ts`.

**Cost.** Each object command has an attachment of 37 bytes or more, and `query` and `decide` run twice for it in its own process. The second run was not measured.
