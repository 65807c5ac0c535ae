# The steps to renew certificates named the wrong directory

**Found by** an independent tester (a model), operator's tools.

**Symptom.** Run "in the directory with `ca.key`", `certs --renew` failed, and `certs HOST` created a second authority in a subdirectory.

**Cause.** `--output-dir` defaults to `./tagstore-certs`.

**Fix.** The manual names the parent directory. The tester ran all steps from there on a live cluster. There is no test, since no code changed.
