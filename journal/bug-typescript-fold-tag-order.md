# A TypeScript fold got tags in another order than a read

**Found by:** an independent tester (a model), with the tags U+FF21 and U+1F600.

**Cause.** The client sorts a fold's tags and metadata names so that own and stored events look alike. It compared UTF-16 units, and the store compares UTF-8 bytes.
The earlier test compared only two TypeScript folds with each other.

**Fix.** It compares code points. Python's `check_decider` did not sort or deduplicate tags at all, and now does.

**Test.** "a fold gets tags and metadata in the order of a read", and `test_fold_gets_tags_as_from_a_read`.
