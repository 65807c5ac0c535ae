# The command line misled scripts

**Found by** an independent tester, a model.

**Symptom.** `status` exited with 0 while the cluster was unavailable. On a restored cluster, `read` printed a position that `--after` refused. A Markdown fence in a YAML file got no line number. The wheel lacked its license.

**Cause.** `status` reported only its own failures, and `read` always printed a bare position. The YAML parser omits the line for the first line and for invalid characters.

**Fix.** `status` exits with 1. `read` asks whether the cluster takes the bare position, which costs one request, and otherwise adds the cluster ID. The line is that of the shortest prefix with the same error. The wheel has the license.

**Test.** `TestStatusFailsOnlyWhileTheClusterIsUnavailable`, `TestReadPrintsAPositionThatAppendAccepts`, `TestEverySyntaxErrorNamesItsLine`, `test_example_runs_on_the_wheel`.
