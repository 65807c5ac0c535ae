# A string was taken for a list

**Found by** an independent tester (a model).

**Symptom.** In JavaScript, `defineTotal({ types: "Sold" })` counted the types `S`, `o`, `l` and `d`, so a show oversold without an error.

**Cause.** The total spread its argument. Most other lists reach the server unchanged, which refuses a string.

**Fix.** Totals and folds check their types when they are defined. Trying all 20 list arguments in JavaScript and 19 in Python, with a text and with an empty string, found more in Python:
an empty string meant no limits, no tags, no events of a decision or a query of all events, and `check_decider` split a string of tags into characters. All are now refused.

**Tests.** `lists.test.ts`, `test_lists.py`.

**Cost.** One `isinstance` per Python event. It was not measured.
