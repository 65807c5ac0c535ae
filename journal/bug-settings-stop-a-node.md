# A refused tokens file, or an OpenTelemetry variable, stopped a node

**Found by:** an independent tester (a model), on real processes.

**Symptom.** A node that had refused a tokens file exited at `recover-sequencer`. Values such as `OTEL_TRACES_EXPORTER=otlp,console` prevented a start.

**Cause.** A new history restarts the node within its process, and that start read the tokens and certificates again. The tracing setup took an unsupported value for an error.

**Fix.** The restart inherits the accepted tokens, their namespaces, the certificates and the reported problems. So it no longer applies a tokens file that nobody has signaled either.
An unsupported `OTEL_` value is logged and ignored, as the specification requires.

**Tests.** `TestRestartKeepsTheAcceptedTokens`, `TestRestartKeepsTheAcceptedCertificates`, and `TestUnsupportedSettingIsLoggedAndIgnored`, which replaces a test that required the failure.

**Cost.** None.
