# An error about the tokens file showed a secret

**Found by:** an independent tester (a model).

**Symptom.** After a reload of a file with the unquoted secret `*Xk29...`, the status and the log said "unknown anchor 'Xk29...'". A `monitor` token could thus become an admin.

**Cause.** The errors of the YAML library, and five of our own, quoted keys and values. One missing space or line break puts a secret into any of them.

**Fix.** No error quotes the file. It has the line, a known key, and the token's name once the entry has a valid secret in its own field.

**Test.** `TestNoTypoInTheTokenFileRevealsASecret` tries about 4,000 edits of two files.
