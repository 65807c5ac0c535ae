# `certs` reported an incomplete key pair as kept

**Found by** an independent tester (a model), operator's tools.

**How it showed.** `certs HOST` failed on a full disk. Repeated with free space, it exited with 0, an empty `HOST.key` and no `HOST.crt`.

**Cause.** A failed write left its file, and any existing key counted as an issued certificate. `tokens.yaml` had the same fault.

**Fix.** A failed write removes the files that it has created. An empty file, or a key without a certificate, as after a crash, is an error that names the file.

**Test.** `TestIncompleteFilesDoNotCountAsIssued`. The case was repeated on the real program with a file size limit of 0.

**Cost.** None.

## A certificate without its key

**Found by** a later independent tester (a model). With `HOST.key` alone missing, `certs HOST` printed `kept HOST.{crt,key}` and exited with 0.

**Cause.** It wrote a new key, failed to create the existing certificate, removed the key again, and took that error for an issued pair.

**Fix.** That is an error that names the key, before anything is written.

**Test.** `TestCertificateWithoutItsKeyDoesNotCountAsIssued`. The case was repeated on the real program.

**Cost.** An operator who has moved a key to its node must omit that host from later `certs HOST` commands.
