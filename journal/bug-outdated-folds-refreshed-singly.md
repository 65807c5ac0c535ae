# A command refreshed one outdated fold per execution

**Found by** an independent tester, a model.

**Symptom.** In TypeScript and Python, a command with 40 outdated folds got `overloaded` on an idle store.

**Cause.** A conflict names one item. The others were read only if their state preceded that conflict's position.

**Fix.** From the second conflict on, all folds are read. **Cost:** a contended command reads its quiet folds too.

**Tests.** `test_command_refreshes_all_outdated_folds_together`, and `failover.test.ts`.
