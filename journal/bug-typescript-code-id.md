# The TypeScript code ID ignored WebAssembly and node:vm code

**Found by:** an independent tester (a model), TypeScript client, by reading the code.

**Symptom.** Two processes whose rules called different WebAssembly, `node:vm` or `eval` code had the same code ID.

**Cause.** Only ES modules and CommonJS files were hashed.

**Fix.** With `trustsPeers`, the ID includes each other script that the rules reach at `register`. Hashing all scripts would make it depend on the
garbage collector.

**Test.** `clients/typescript/test/code_id.test.ts`.

**Cost.** One more search at `register`: 6 to 16 ms for two functions.
