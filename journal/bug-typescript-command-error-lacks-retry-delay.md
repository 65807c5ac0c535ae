# The unknown outcome of a TypeScript command lacked `retryAfterMs`

**Found by** an independent tester (a model), clients.

**How it showed.** After two lost owners, the gateway answers `outcome_unknown` with a `retryAfterMs` of one minute, since the command may crash a third. The error of `DeciderHandle.decide` had it only in its `cause`.

**Cause.** The handle wraps the error of the last send to add the key, and copied no field.

**Fix.** It copies `retryAfterMs` from a transient error, but not from an abort reason. There is no cost.

**Test.** "the unknown outcome of a command has the gateway's retryAfterMs" in `worker.test.ts`. With two owners lost on real nodes, the tester's script printed 60000.
