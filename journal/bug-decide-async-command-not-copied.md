# DecideAsync did not copy some commands that the caller may reuse

**Found by** an independent tester (a model), clients.

**How it showed.** A caller refilled its command after each `DecideAsync`, and sold one seat 99 times instead of 100 seats. The command was a pointer in an interface, or had an optional number of a named type.

**Cause.** The copy compared pointers with the static type of the command, and recognized optional values by the package of their type. It also skipped unexported pointers to times and big numbers.

**Fix.** It uses the dynamic type of the command, selects optional values by their kind, and follows those unexported fields.

**Test.** `TestDecideAsyncCopiesPointerCommandsAndOptionalValues`. The tester's program sold 100 seats with both kinds of command.

**Cost.** Rules that [compare the addresses](bug-decide-async-pointer-identity.md) of these pointers now see copies too.
