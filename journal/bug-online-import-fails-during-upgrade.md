# An online import failed beside a node of the previous release

**Found by** an independent tester (a model).

**Symptom.** `import --online` of lines without keys repeated its plan for 60 s, and then blamed another import or the leader.

**Cause.** A gateway of the sixth release drops the [plan's position](bug-concurrent-imports-repeat-events.md), so the leader refuses the plan. `fenced` is not transient, so the command kept that gateway. A leader of that release refuses every plan.

**Fix.** Each refusal advances to the next gateway. Once all have refused without progress of any import, the command fails and asks to finish the upgrade, if it has evidence of such a node:
the store has not changed since the plan, or a refusing gateway announces no page size. Writing without a plan was rejected, since two imports could then store equal events.

**Limit.** With a leader of that release that is no gateway, and clients that keep appending, there is no evidence. The command then fails after 60 s and names both causes.

**Tests.** `TestOnlineImportLeavesAGatewayThatRefusesItsPlan`, `TestOnlineImportNamesTheUpgradeIfEveryGatewayRefusesItsPlan`.

**Cost.** Up to two requests per refused plan.
