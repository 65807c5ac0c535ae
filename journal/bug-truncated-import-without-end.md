# Open: a truncated file that states no end imports as complete

**Found by** the developers.

**Symptom.** A file of another program, or of an earlier release's `read`, imports with status 0 if it is cut at a line end. Test: `TestKnownBugTruncatedFileWithoutAnEndImports`.

**Cause.** Such a file is byte for byte a valid shorter file.

**Why it is not fixed.** No function of the input can refuse one and accept the other. Requiring `--expected-events` for every file would refuse all valid imports of that kind, and
a count taken from the cut file would pass.

That argument does not hold for a file whose format is ours to choose. It was wrongly applied to `read`: see [bug-interrupted-read-imports.md](bug-interrupted-read-imports.md).

**What avoids it.** `--expected-events`, with the count from the file's producer. Importing the complete file afterwards adds only the missing lines: by their keys, or else with `--equal-events skip`.
