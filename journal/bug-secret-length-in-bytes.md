# A secret of 8 Cyrillic letters was accepted

**Found by:** an independent tester (a model).

**Cause.** The minimum of 16 characters was compared with the length in bytes.

**Fix.** It is compared with the number of code points.

**Test.** `TestAmbiguousTokenFileIsRefused`.
