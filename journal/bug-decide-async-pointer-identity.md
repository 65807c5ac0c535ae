# DecideAsync changes the address of an optional number

Ended by the contract in [commands-are-values.md](commands-are-values.md). The text below describes `51206d2`.

**Found by** the developers ([exact-values.md](exact-values.md)).

**How it shows.** A command has a `*int` to a value on the heap, and the rule compares it with its own pointer to that value. `Decide` finds them equal, and `DecideAsync` does not.
The same holds for a command that is itself a pointer, also in an interface, and for pointers to strings, times and big numbers, also of named types.

**Cause.** `DecideAsync` copies those targets, because the released manual lets the caller reuse them as soon as the call returns.

**Why it is not fixed.** Take a rule that compares the pointer and also reads its target, and a caller that overwrites the target after the call has returned. The manual allows that caller.
The rule needs states, so it runs later. An exact run then needs the old value at the original address, where the caller has stored another. So no implementation both returns at once and accepts every such command.
Nor can it refuse only the rules that compare: it would have to know whether the rule's code can reach that address in another way, and Go lets a program scan neither its package-level variables nor a closure's.
Running the rule on the original as well, to compare the outcomes, would race with the caller. And at the call, this caller cannot be told from one that never overwrites. What remains is to change the contract:

| Contract | Effect on programs that follow the released manual |
|---|---|
| Share the target, as `Decide` does | Those that reuse it get wrong answers, silently |
| Block until the answer | No longer asynchronous, and a deadlock in a callback |
| Refuse the command, unless an option selects copying or sharing | Exact. Every `DecideAsync` of a protobuf message or an optional field fails until the option is set, although such a program gains nothing: the manual already sends rules that compare addresses to `Decide` |

**Two fixes were built and undone.** Each ran a program that follows the released manual: 50,000 calls of `DecideAsync` with an optional quantity, whose variable the caller reuses.
At `76334a0` and without either fix, all its answers were right.

| Fix | The rule that compares addresses | That program, three runs |
|---|---|---|
| Refuse a command with a copied pointer | `invalid_argument` instead of a wrong answer | All 50,000 commands failed |
| Copy, and give each run the original pointer if its target still equals the copy | Right | 780, 976 and 1,043 wrong answers, because the caller wrote between the comparison and the rule's read |

Comparing again after the run would miss a target that the caller has changed and changed back, and would still be a data race.
The refusal is the fix to take if a release may break such programs.

**Test.** `TestDecideAsyncKeepsTheAddressOfAnOptionalNumber` in `client/decide`, as an expected failure.
