# Separate imports join two histories after a prefix without keys (open)

**Found by** an independent tester (a model), review of imports.

**How it showed.** Three runs of `import --keep-positions` accepted a source's `read` output, its discarded events, and the restored cluster's later events.

**Cause.** By the code, the derived key of the first event changes `firstHash`, so the store counts as unrelated.

**Fix and test.** No fix was attempted, and no test shows it yet.
