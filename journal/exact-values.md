# Go values that keep their meaning

## Problem

The binary codec and the cloner reproduced a value's content, but rules can also observe addresses. A state that pointed to a package-level
value lost that identity at a handover, and a canceled show sold 10,000 tickets. A forwarded `time.Time` got another `*Location`, and missed its map key.

## Options

| Question | Options | Choice |
|---|---|---|
| Pointers between processes | Send package-level pointers as offsets in the executable, and others by value | Rejected: `var tier = newTier()` is on the heap and looks like any other pointer. No pointer is sent, except the private digits of a decimal type |
| Pointers in a caller's command | Copy the target; share it; keep both and compare them at each run | Share it. Comparing is a data race whenever it matters |
| Monotonic readings | Strip them everywhere; keep such commands local; send them | Sent relative to the process's origin. Stripping changes `==`, and `time.Now()` in a command is ordinary |
| Locations | Load by name; send only those that package `time` itself shares | The latter. The rules of the local zone are part of the code hash |
| Results | The stored JSON; the binary form | Binary for a forwarded command, because JSON changes a time's representation. A result type with pointers disables forwarding, because the fallback is the stored JSON |
| Interfaces | JSON with a `DeepEqual` check; a list of basic types | The list. The fallback also accepted pointers and shared maps |

## Limits

- `DecideAsync` copies a command that is itself a pointer, and pointers to numbers, strings and times, unless the linker allocated the target.
  Released programs reuse that memory. Rules that compare such a pointer with one from the heap see another address.
  At the call, a buffer that will be reused and a constant that will be compared look the same, so no default serves both:

  | Option | Why not |
  |---|---|
  | Share the target | A program that reuses it, as the released manual allows, gets wrong answers silently |
  | Refuse such a command | It breaks every `DecideAsync` of a generated message or an optional field, for a rule that compares the address of a number |
  | Block until the answer | Exact, but no longer asynchronous, and a deadlock from a callback |
  | Run on the original while it equals the copy | A data race in programs that follow the manual, and a value can change back during the run |
  | Compare both in the call, on initial states | It runs `Decide` on the callers' goroutines, and misses comparisons with later states |

- A repeated key returned the stored JSON: equal content, new addresses, and a time without its location ([since fixed](bug-decide-result-loses-location.md)).
