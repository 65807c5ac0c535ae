# A truncated file that states no end imported as complete

**Found by** the developers.

**Symptom.** A file of another program, or of an earlier release's `read`, imported with status 0 if it was cut at a line end.

**Cause.** Such a file is byte for byte a valid shorter file, so no function of the input can refuse one and accept the other. The bug stayed open for that reason.
The argument only shows that both must be refused.

**Fix.** Each part of a file must state its end. The error names the three ways to do that.

| Option | Verdict |
|---|---|
| Only `--expected-events` | A program that writes to a pipe does not know its count in advance, and a count taken from the cut file passes |
| A closing line | Every consumer would have to skip a line that is no event |
| Exempt pipes, or short files | A killed producer ends a pipe like a finished one, and a cut file is short |
| `"isLast":true` in the last event, or the count | Chosen. `read` writes it too, since an output of one line has no `nextPosition` |

**Test.** `TestFileThatIsCutAtALineEndIsRefused`, `TestFileWithoutAnEndImportsAsItsErrorAdvises`.

**Cost.** Every script that imports its own files needs one of the two. The field does not enter a file's digest, so an import that is repeated with it adds nothing.

**Limit.** A concatenation that is cut exactly between two complete parts is a complete file. So is a leading blank line, which is the export without events.
