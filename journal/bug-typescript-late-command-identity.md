# TypeScript copied the objects of a command that the rules reached only later

**Found by:** the developers.

**Symptom.** `command.tier === getTier(name)` was false if the cache behind `getTier` was filled after the first command.

**Cause.** A command kept only those of its objects that one search, at the first command, had found in the rules' reach.

**Fix.** A handle keeps all objects of its own commands. The rules first run on copies of those that the search did not find, and then on the caller's own,
unless they have changed or frozen a copy. Such rules still get copies of late objects.

With `trustsPeers`, the one search also decided whether a peer may run the command on a copy. Now no command with a nested object is forwarded.
A search per command took 6 to 16 ms for two functions and about 200 ms with 80,000 objects.

The command object itself was still forwarded if it had only primitive fields, also if the rules came to reach it later. Only a search tells it from a new literal,
and one per command would limit a process to between 5 and 170 commands a second. So now no object is forwarded, unless `trustsCommandCopies` declares that no rule depends on its identity.

**Test.** `clients/typescript/test/states.test.ts`: "a command keeps the identity of an object that the rules reach only later". `commands.test.ts`: "with trustsPeers, a command keeps ...".
Half the commands of `differential.test.ts` now have only primitive fields, so that it still has forwarded ones.

**Cost.** Each object command has an attachment of 37 bytes or more, and `query` and `decide` run twice for it in its own process. The second run was not measured.
With `trustsPeers` alone, commands that are objects share a hot item through its lock, as they do by default. The benchmark with three processes, one run of 5 s each at a load average of 40 on 32 cores:

| Offered commands/s | p99 with `trustsCommandCopies` | Without |
|--:|--:|--:|
| 2,000 | 27 ms | 108 ms |
| 8,000 | 87 ms | 984 ms |

At 20,000 offered, `trustsPeers` alone sold 5,900/s and refused 17,433 commands as `overloaded`. Without either option it was 8,700/s and none.
