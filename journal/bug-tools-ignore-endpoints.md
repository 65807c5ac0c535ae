# Backup, export and import failed behind a forwarded port

**Found by** an independent tester (a model), operator's tools.

**Symptom.** `append` and `read` worked through a forwarded port, but these commands gave up after a minute.

**Cause.** They tried only the addresses that the gateways advertise.

**Fix.** After a failure they alternate between those and `--endpoints`. A refused cluster ID or token is final only from an endpoint, since an advertised loopback address may lead to another cluster.

**Test.** `TestCommandsFallBackToTheEndpoints`.

**Cost.** None without a failure. Behind a port whose advertised addresses drop packets, the first attempt takes 15 s.
