# A quoted scope prefix lost its trailing space

**Found by:** an independent tester (a model).

**Symptom.** A token with the prefix `"tenant 1 "` read and appended the tags of `tenant 12`.

**Cause.** `yamlfile.GetText` trims every value, which suits settings. Scopes used it too. It also removed a no-break space from an unquoted name.

**Fix.** Types and prefixes use `ListExactTexts`, which drops only the line break that ends a block scalar.

**Test.** `TestScopeNamesKeepTheirWhitespace`.
