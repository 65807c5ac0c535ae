# A namespace made an append too large to restore

**Found by** an independent tester (a model).

**Symptom.** A token with a namespace stored an append above 9 MiB. Each later backup passed `check-backup`, and no restore took it. One of 27.9 MB also stopped gRPC reads, backups and exports.

**Cause.** The gateway validated the request, and then added up to 45 bytes to each tag of a checkpoint. The restore validated what was stored, and clients refused responses above the 24 MiB of a request.

**Fix.** The gateway validates the events again with their prefixes. For the appends that exist, a copy does not count the prefixes, and its message may have 32 MiB. The Go client and a standby
take a response of any size, since a refusal can never be passed. `check-backup` applies the validation of a restore.

Keeping such appends valid would have spared their resend across the upgrade, which now gets `invalid_argument`. But the released binary and other gRPC clients cannot read them.

**Test.** `limits_test.go` takes an append at each limit through a read, a subscription, a restore, an import and a standby. It fails for a new limit or a new stored field without a case.
It also found that an export with an erased event could not be imported into its source, or into an earlier copy: the store compared the erased line with the digest of the original data.

**Cost.** A second validation of appends with a checkpoint in a namespace. Not measured.
