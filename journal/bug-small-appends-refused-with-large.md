# Small appends were refused together with other clients' large ones

**Found by** an independent tester (a model), reviewing [the fix for large appends](bug-large-appends-stop-reads.md), which caused it. No release has it.

**How it showed.** While 24 clients sent large appends, 17 to 36% of another client's appends of one event were refused as overloaded.

**Cause.** A replica answers a whole batch of prepares, and a gateway put the records of all clients into one.

**Fix.** A gateway starts a new batch between a large and a small record. Both sides use `Record.IsLarge`.

**Tests.** `TestRefusalOfALargeRecordSparesTheSmallOnesOfItsEpoch`.

**Cost.** An epoch that mixes both sizes sends more messages, and sends them without a forwarder. The gateway decodes the event headers of records from 1 to 64 KiB. Not measured.
