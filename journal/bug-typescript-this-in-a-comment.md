# TypeScript: the word "this" in a comment made `Client.decide` throw its conflicts

- **Found by:** independent tester (a model), review of the TypeScript client.
- **Symptom:** three of four concurrent calls got `conflict`. Their `decide` sorted its state and had the comment "Outbid everybody in this auction".
- **Cause:** the search for `this` included comments and strings.
- **Fix:** the parser of the runtime tells whether the word occurs in code. If the function cannot be parsed alone, it counts as using `this`.
- **Test:** "Client.decide decides again if the word this occurs only in a string".
- **Cost:** up to two parses of each function that has the word.
