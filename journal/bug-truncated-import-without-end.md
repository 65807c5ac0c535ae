# Open: a truncated file that states no end imports as complete

**Found by** the developers.

**Symptom.** A file without the `export` field, cut at a line end, imports with status 0. Test: `TestKnownBugTruncatedFileWithoutAnEndImports`.

**Cause.** Such a file is byte for byte a valid shorter file.

**Why it is not fixed.** No function of the input can refuse one and accept the other. Requiring `--expected-events` for every file would refuse all valid imports of that kind, and
a count taken from the cut file would pass.

**What avoids it.** `--expected-events`, with the count from the file's producer. Importing the complete file afterwards adds only the missing lines: by their keys, or else with `--equal-events skip`.
