# TypeScript reported an abort reason as the call's own refusal

**Found by:** two independent testers (models), TypeScript client and request records.

**Symptom.** After `controller.abort(error)` with the error of another call, calls that committed failed with `conflict`, `limit_exceeded` or
`decider_failed`.

**Cause.** The transport and both `catch` blocks took any `TagstoreError` for the server's answer. While fixing it the developers found more forms: a
reason with the code `fenced` made the call loop without end, a connect error as the reason gave `unavailable`, a reason without a text gave a
`TypeError`, and an error of a custom `fetch` passed as a refusal.

**Fix.** Only an error that is parsed from the response is a refusal. Each place that reads a code first checks whether the error is the signal's
reason.

**Test.** `clients/typescript/test/outcomes.test.ts`: "a call that commits and is aborted with ... has an unknown outcome", "a refusal that a custom
fetch throws is not that of the append".

**Cost.** None known; not measured.
