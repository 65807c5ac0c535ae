// Package decide is the decision engine: state machines without goroutines, clocks or sockets.
//
// The Executor turns commands into conditional appends. A read-decide-append loop
// commits once per round trip on one item. The executor avoids that limit in four ways:
//
//   - It caches the folded state of each item (entry.go), and a commit advances that
//     state without a read. An item inside another one needs no read either (narrow.go).
//   - A decision sees the events of its predecessors that are still in flight, and its
//     append depends on theirs (chain.go). When one fails, its dependents run again.
//   - Before it writes to an item that others write, it takes that item's lock in the
//     sequencer (lock.go). The previous holder's state comes with the lock (note.go).
//   - It reaches the application's code in batches (batch.go, run.go), and bounds its work in
//     flight (scheduler.go, window.go).
//
// A decision is in exactly one state, in which it waits for one thing (decision.go):
//
//	queued -> locking -> loading -> running -> appending -> finished
//	                                       \-> confirming -> finished
//
// A conflict or a failed dependency leads back to locking, and a
// transient error does so through delayed. A key that may be used adds stateLookingUp (key.go).
//
// All of this only predicts that an append will succeed. Safety rests on three rules:
//
//  1. An entry's committed version is the fold of exactly the matching events through its position.
//  2. An append's condition names that position and the in-flight events that the decision
//     saw. So it commits only if the decision saw exactly the log before it.
//  3. A refusal is answered only after the sequencer has checked the same condition (refusal.go).
//
// # Mechanisms
//
//   - Cached folds. Active when: always. Effect: each item's state is kept with its position, for 131,072 items by default. A
//     commit advances it without a read.
//   - Chains. Active when: two commands of a process share an item. Effect: a decision sees the in-flight events of its
//     predecessors and is sent at once.
//   - Owners. Active when: processes with TrustsPeers use the same items. Effect: each command runs at the owner of its route:
//     its hottest written item, among those that most commands have.
//   - Locks. Active when: another writer uses an item. Effect: a decision waits in the item's lock queue instead of
//     conflicting.
//   - Notes. Active when: a lock passes between such processes with the same code. Effect: the state comes with the lock,
//     usually before the previous holder's append has committed.
//   - Narrow items. Active when: an item lies inside the route (customer AND show inside show). Effect: a Bloom filter of the
//     route's tags proves most such items empty; they need no read, and the route's condition covers them. A table remembers
//     the others' states, if those consist of integers, booleans and strings. A route that starts from a snapshot needs a read
//     per narrow item until the filter has its history, which is read in proportion to those.
//
// # Commands with totals
//
// Such a command is a state machine (internal/decide/totals) that its caller's goroutine drives. Test vectors fix its behavior
// for all clients.
//
// Each event has a next step:
//
//   - A run gives events: a provisional append. Its limits are the ranges of the compared totals, shifted by its own events. A
//     failure reports the guarded totals. It also fences the key if each failure of that guard in this process, and at least
//     one, has led to a refusal. After two failures, every total of the query has a guard.
//   - A run gives none, an error or a panic: nothing, if the failure before it has fenced the key and reported all that it
//     compared. Otherwise a check of the ranges, which fences the key if they hold. Without folds, a check without guards
//     suffices if the last failure has shown them to hold. A generated key needs no fence before its first append.
//   - An unknown outcome: the same request again, up to three times within 10 s. The call stays in doubt, so no error but a
//     refusal says that nothing committed.
//   - A used key: the stored result, or a replay on the totals and folds before that commit (replay_review.go).
//   - An invalid or forbidden append: as a run that gives an error.
//   - The process's own appends in flight would break a guard: the command waits for them, up to four times and for 250 ms, and
//     runs again. That bounds the buyers that one refund wakes.
//   - A conflict of a fold: calls share one read of its new events. After the third, or a retry delay above 10 ms, the command
//     runs in the executor, and for 1 s so do all with that item. Without a registration it obeys the delays, for 10 s in all.
//
// A process keeps an estimate only for an item whose guard has failed. In the executor, such a command is a chain member with
// the same limits. It returns to its caller after an exceeded one.
//
// # The condition of a chain member
//
// Each member is an append of its own, with its own key. Beside the query, its condition has:
//
//   - itemAfter[i]: the position through which the writer knows the committed events of item i.
//   - chain.seenCounts[i]: how many in-flight events of that item the writer also saw.
//   - chain.dependsOn: the indexes of the members that wrote the last of those events, for each item.
//   - chain.follows: a member that is sequenced before this one, and need not commit.
//
// The member commits only if every member in dependsOn committed (a duplicate does not count), and for each item at most
// seenCounts[i] events match after itemAfter[i]. The dependencies, transitively, account for exactly that many. So every event
// that the writer saw has committed, and no matching event that it did not see has: the plain DCB condition. When a member
// fails, its dependents get dependency_failed and run again; other members go on.
//
// A gateway lane remembers the last 65,536 members of up to 64 chains. More chains, up to 16,384, share that total equally. A
// dependency on a forgotten member fails.
//
// # Refusals
//
// A refusal is a check: a chain member without events. It needs no prepare. The sequencer tests its key, dependencies and
// condition, fences the key, and returns the head, which becomes DecidedAt. The next member on the route follows the check,
// since it would otherwise overtake it and make it conflict. No member of its chain depends on it.
//
// # What keeps a chain from being cut
//
//   - Another writer: locks. A conflict names its item, so one outside the route neither locks the route nor reads it again.
//   - A planned move to another gateway: the executor first gives up its locks and waits for its replies, for at most 300 ms.
//   - A used key: commands with one key run in sequence. For 10 s after a duplicate has cut a chain, callers' keys are looked
//     up first.
//   - An exceeded limit: the executor remembers the totals of up to 4,096 refusals. A run that would exceed one is sent as a
//     probe: a member with a further limit, which it always exceeds, and without dependents. If only that limit fails, the
//     command runs again. For 2 s after a limit has cut a chain again, runs with unknown totals are probed too, in Go only. A
//     worker has already folded the events of a probe, so the later runs of its items are repeated, and those items get fewer
//     runs per batch.
//   - A partition without a quorum: for 1 s after such a failure, each command first asks the gateway whether the partitions of
//     its key and tags have one. Up to 4,096 (1,024 for a worker) that fail this test retry outside the chain for 15 s; further
//     ones get unavailable at once.
//
// # The window
//
// An executor has a base number of requests in flight, plus one for each member that has succeeded in the last 200 ms, up to
// 32,768. The base is a quarter of that period's arrivals, or of those at the rate of the last 20 ms, between 1,024 and 4,096,
// so owners share a saturated store by demand.
// Only time with appends in flight counts. So the window does not bind while the store answers within 200 ms, and
// shrinks while the store is slower or chains are cut. One route also has at most that many started commands. The others wait
// without locks. New commands get overloaded while the oldest waiting one, of all or of their route with at least 1,024
// commands, is 1 s old, or while such a route has waited 1 s for its lock.
//
// For owned commands, these bounds and the next apply only in an overload: once the backlog is 10 s old, or has grown for up to
// 2 s, or for 10 s if the executor has recently served the demand. Growth starts none within 5 s of taking over a long route.
// They never refuse a command that may have committed. Once the store has served no request for 0.5 s, they refuse none at all.
// They resume as long after that outage as it has lasted, at most 10 s.
//
// Started commands can wait too, for a lock or behind cuts. So a route with at least 64 of them counts its answers in periods
// of 1 s, and refuses new commands beyond a limit. It does so only once it has reached 1,024 commands. The limit ends 2 s after
// it was set or last refused one. An owned route has none while it takes no lock.
//
// The limit follows these observations:
//
//   - A command has waited 0.5 s, and more are pending than the period has answered, or a turn of a lock has ended without it:
//     the answers of that period.
//   - No answer took 2 s: grows by a quarter, unless a turn of a lock has left commands waiting. It is then the answers of that
//     period.
//   - An answer took over 4 s: halves.
//
// # The bound on waits
//
// Without TrustsPeers, each turn of a lock takes three round trips, and no process sees the queues of the others. So an
// executor that has peers bounds its own. The time of an outage, or of reading a long history, does not count.
//
//   - 64 commands of a route, with at most one lock each, have waited 0.5 s: new commands of that route get overloaded at once.
//     The error names the item, and Go logs the first.
//   - A command has waited 4 s, and still waits for a lock or for admission: it gets the same error.
//   - A lock request has taken 1 s: the executor is congested until none has taken 0.5 s for 5 s. Its window is then the
//     successes of 20 ms, plus the arrivals of 25 ms, which count as 64 to 256. That keeps its backlog out of the store's
//     queues, so other items keep their rate.
//
// # States
//
//   - A value of up to 2 KiB without references. Kept as: one version per append in flight. After a cut: the last valid version
//     is used.
//   - Any other. Kept as: a working copy for the runs, and a committed copy that folds each event again after its commit. After
//     a cut: the committed copy is copied.
//
// The Go client never looks into a state. It copies one with references by its fold's clone function, or else by folding its
// events anew: each such state has a list of all its events, in a cache that evicts the least recently used lists. Every run
// gets a copy too, unless TrustsDecide is set. A fold from the log also builds a spare, which serves the first run. With
// neither a list nor a spare, the item is folded from the log again, without locks. States with references never leave their
// process.
//
// A run's events are folded before their append, so a panic on them fails only that command.
//
// In Go, a batch folds at most 256 events of a page into a state, and down to 16 if they take over 10 ms, so other items are
// served in between. For a worker, that number grows until a batch takes 100 ms more than two of the smallest. A history of
// more than five pages is read as eight concurrent ranges, without locks. A page whose fold takes over 500 ms is folded without
// locks too, and followed by another read, unless the previous one was also that slow. The filter of narrow items takes up to
// 64 MiB. Their table takes 1 MiB, and up to 512 MiB for routes with over 16,384 events. It holds 4,095 distinct states, under
// keyed 92-bit hashes of the items.
//
// # Locks
//
// What an attempt locks, and when:
//
//   - Its route: other writers' events appeared there twice within 2 s. For 2 s after a conflict on any route, also if others
//     have written it before, or if another item has the route's fold, as in a transfer.
//   - Another item that it will probably write: the item is contended, other owners exist, or its chain has met a foreign
//     writer within 2 s.
//   - All items but the route: after a conflict on one of them.
//   - All its items: after a conflict on the route, or a second conflict.
//   - Nothing: otherwise, so an owner that is the only writer of its route needs no lock for it.
//
// A lock is released with the last append that uses it. An owner keeps its route's lock while nobody waits. Once somebody does,
// it serves the commands that are already waiting, for up to 125 ms, and queues again.
//
// These cases have rules of their own:
//
//   - A long queue: a request expires after 3 s. It is repeated up to three times, and keeps its position.
//   - A wait without a note: the executor reads the item while it waits, if the last pass of the queue brought 256 events, or 4
//     that took 10 ms to fold. A request for a note does so only after a recent grant without a current one. Without
//     TrustsPeers, a batch in Go then has 10 ms of decisions, and at least 4, so that the next holder can fold the first events
//     early.
//   - Narrow items: they are loaded while the decision waits for its route's lock, and then follow the route's events without a
//     read. That covers items with one further tag, and 16 events each.
//   - A run that its batch skips: the decision keeps its locks and runs in the next batch, within the same 125 ms.
//   - Several locks: they are requested together. While the decision waits, it keeps none that another writer needs.
//   - Several contended locks: the executor merges all such decisions into one set, which enters all queues at once and is kept
//     until its last grant. One set is in flight at a time, so sets grow with the backlog.
//   - A route with 64 started commands: it takes a handoff only once the leader has accepted the earlier append, so that
//     another gateway cannot stall its chain. It never runs without a lock whose request has failed; others repeat that request
//     once.
//   - An item that many commands write and few select: a reader first reads its events without the lock, and then locks it
//     once, also against the appends of its own process.
//   - A cut: each repeated attempt reads its unlocked items again, so that one round finds all that are stale. The executor
//     declines undecided handoffs for 500 ms, and for sets and routes for 2 s more.
package decide
