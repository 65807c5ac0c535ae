# Backup, export and import gave up within 25 s of an outage

**Found by** an independent tester (a model).

**Symptom.** `backup` failed after 12 s, `export` after 25 s and an import's key check after 10 s. The manual promises a minute.

**Cause.** Their calls for the head, the status and the keys went through the ordinary client, with its own retry timeout.

**Fix.** Every call runs under the commands' retry loop. The head and the cluster ID come from `Backup.GetSourceState`.

**Test.** `TestCommandsOutlastTheRetryTimeoutOfTheirClient`, `TestKeyCheckOutlastsTheRetryTimeoutOfItsClient`.

**Cost.** The commands need a cluster of the same release.
