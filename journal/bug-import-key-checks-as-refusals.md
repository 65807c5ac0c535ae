# An import's key checks counted as `limit_exceeded`

**Found by** the developers.

**Symptom.** Each keyed line added a refusal to the request metrics.

**Cause.** The check was an append with a limit that cannot hold. It also stored a record in doubt, and fenced the key.

**Fix.** `Backup.FindKeys` looks up a batch of keys, and writes nothing.

**Test.** `TestImportSendsOnlyTheMissingAppends`.

**Cost.** A new method in the Backup service.
