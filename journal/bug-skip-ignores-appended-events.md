# `import --equal-events skip` appended events that the store had

**Found by** an independent tester (a model), in the review of content keys.

**Symptom.** The store had two equal events, from a client or from an import with `--equal-events append`. A file with those two was imported with `skip`, and the store then had three or four.

**Cause.** `skip` looked up content keys, which such events lack.

**Fix.** `skip` counts the equal events in the store, and skips as many lines. An append whose key is in the file belongs to its own line and does not count.
Otherwise a resumed import would take its own keyed event for that of a later line without a key.

**Test.** `TestSkipCountsEveryEqualEventOfTheStore`, `TestSkipMatchesNoLineWithTheEventOfAKeyedOne`.

**Cost.** `skip` reads the whole store once, while the cluster serves, and then the events that clients have appended meanwhile. It keeps the file's keys in memory until it ends. Not measured.
A line that means a new event is skipped if a client has appended an identical one. Only keys can tell those apart.
