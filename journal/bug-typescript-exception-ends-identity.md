# One exception of evolve ended the identity of all frozen constants

**Found by:** an independent tester (a model), reviewing the fix of bug-typescript-frozen-constant.md.

**Symptom.** `evolve` used Immer, and threw for one invalid event. From then on `state.phase === PRESALE` was false in every item, and 10 of 10 forbidden
sales committed. 76334a0 is right.

**Cause.** After any exception, each constant that had been frozen since `register` became a template, in case the exception was a refused write.

**Fix.** The failed call is repeated on writable copies, and only the frozen constants whose copies it writes become templates (`frozen.ts`). That is the tester's idea.
Its patch compared the copies, which misses a write that changes nothing, such as `splice(0)` of an empty array: 80 of its 576 programs still got `decider_failed`.
So the copies report each write. A first repetition copies only the siblings of templates, because a write may follow a comparison with another constant.

The tester then found that this lost an exception behind `if (state.buyers === NOT_OPEN)`: the copy failed the comparison and was written, and 5 of 5 forbidden
sales committed. So a call on frozen copies comes first, and must throw the same exception, apart from the key. Matching known messages was rejected, since the rules may use the same words.

Another independent tester (a model) found that the repetitions began with the state that the failed call had partly changed. After `if (state.seats[seat]) return state`
they skipped the write, and a valid command got `decider_failed`; 76334a0 answers it on 5,000 seats. They now begin with the state before the event, which is folded again (`fold.ts`).

A write to another frozen constant after such a comparison gave `decider_failed`, as in 76334a0: on copies of both, `evolve` takes the other branch.
So up to 32 frozen constants of the state are now also copied one at a time.

**Still open.** That refusal remains for a later one, and for a member of a family of over 32. Without the bound, each exception would have a quadratic cost.

**Test.** `clients/typescript/test/shared_objects.test.ts`: "an exception of evolve does not end the identity ...", "evolve can clear an empty initial ...",
"evolve can refuse an event by the identity ...", "evolve can write a frozen object under a key ...", "evolve can write a frozen array after it has marked ..." and
"evolve can change a frozen ... after it compares a constant", which is an expected failure among 33 of its shape.

**Cost.** If a constant has been frozen, an exception of `evolve` costs a comparison of the constants, a fold of the preceding events of its batch, and up to 68 more calls and copies of the state.
