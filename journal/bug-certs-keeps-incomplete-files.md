# `certs` reported an incomplete key pair as kept

**Found by** an independent tester (a model), operator's tools.

**How it showed.** `certs HOST` failed on a full disk. Repeated with free space, it exited with 0, an empty `HOST.key` and no `HOST.crt`.

**Cause.** A failed write left its file, and any existing key counted as an issued certificate. `tokens.yaml` had the same fault.

**Fix.** A failed write removes the files that it has created. An empty file, or a key without a certificate, as after a crash, is an error that names the file.

**Test.** `TestIncompleteFilesDoNotCountAsIssued`. The case was repeated on the real program with a file size limit of 0.

**Cost.** None.
