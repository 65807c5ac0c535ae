// Package contention is the lock queue for contended items. The sequencer leader
// runs one Table as soft state, and a new leader starts with the locks that gateways reclaim (reclaims.go).
//
// A lock is named by a tag or a type. It has one queue for three kinds of claims:
//
//   - A chain acquires it explicitly, and keeps it until somebody else waits (chains.go).
//   - Appends that met a held lock wait as one group, and are resubmitted together (appends.go, totals.go).
//   - Plain writers whose condition failed share one claim, during which they
//     read and retry undisturbed. Beside chains, each hold serves the oldest of them (retries.go).
//
// A chain releases a lock without waiting for its appends. The lock then drains:
// other writers wait until the chain's last attempt is decided, except a chain
// that continues from the tentative state after that attempt (handoffs.go).
//
// Locks are advisory. Every hold that others wait for has a timeout, so a lost
// message or a stopped client only delays them. Clients do rely on the facts in a
// grant, which is why the table sees every commit.
//
// # Queues and timeouts
//
// Locks are not logged, and every guard is checked whoever holds them.
// The writers of one token are served in arrival order, and
// tokens in rotation.
//
//   - A chain joins the queue with a lock request. It holds the lock until it releases it, which it is asked to do as soon as
//     anybody waits. The timeout is 500 ms after that notice.
//   - Any other append with a matching event joins when it has passed all checks. Its verdict is wait, and its row stays
//     prepared, unless a commit fails its condition. It holds the lock until all appends that waited with it have been
//     submitted again, for at most 100 ms.
//   - A plain conditional writer whose token may read joins at a repeated conflict on the item. While the lock is in use, its
//     conflict reply waits for the grant. It holds the lock until it commits, or has committed twice if it had to queue and no
//     other waits. After 100 ms the others share one hold. If that also expires, such writers get no lock for 900 ms.
//
// The group with a provisional append goes to the front of the queue. After 50 ms it preempts a chain, or the wait for that
// chain's last append. Each preemption doubles that time, until no such wait has exceeded 50 ms for 5 s, so a slow writer still
// commits.
//
// Beside chains, plain writers get the lock one at a time, up to 64 per lane. They alternate with the chains, but overtake none
// that has waited 40 ms for them. Such a hold admits any plain writer, through any gateway, except those that a lane has
// answered without a grant. The lane delays its next grant for up to 40 ms until they have returned. One that loses to its
// commit gets the next hold, though never two such writers in a row. Without chains they share each hold.
//
// A chain can request a set of locks. Its gateway sends the requests together, and they overtake nobody, so two sets have the
// same order in every queue and cannot deadlock. Unless another token waits, the timeout of a set's locks starts at its last
// grant, or once none of its queues has advanced for 2 s. When a lock is revoked, its token's requests move to the end of that
// queue, and for 5 s they get 100 ms while other tokens wait. Among the chains of one token, a long chain has 1.5 s to release,
// and the late appends of a revoked holder do not wait. A holder that changes its gateway keeps the lock: its next request
// continues the hold until the same deadline, or ends it if it is for a set.
//
// An append that needs several locks keeps the earlier ones while it waits for the next. After 4 waits or 1 s it ignores locks.
// Lock messages share the frames of commit batches and verdicts. A busy lane adds at most one frame per epoch, and the leader
// 500 a second. If the leader hosts no replicas, has two gateways per follower and is under 30% busy, a lane sends them every 4
// ms, and the leader up to 5,000 times a second.
//
// A release names the chain's last append, which is usually still being prepared, and may leave a note: the state after that
// append. Only a chain with the same token and note format receives it. The lock then passes on in one of two ways:
//
//   - After draining, the next holder starts when that append is decided, or a chain when it has committed. It gets the note,
//     and the range of positions in which the item has not changed.
//   - In a handoff, a holder that can read the note and accepts one starts at once or, if it prefers, when that append is
//     decided. It gets the note and an ID, which its own appends list instead of a position.
//
// An append that lists a handoff is prepared at once. Its gateway submits it when the leader has announced the position of the
// earlier append, with the guard starting there. That position may not have committed yet, so the request also names the
// leader's generation. The same leader logs the two in order, and any other refuses the later one with dependency_failed unless
// that position has committed. The wait for the earlier append ends after 2.75 s, or after 500 ms if its gateway is silent.
//
// After a change of leader, gateways reclaim the locks that their chains hold or that drain. The new leader grants none until
// every responsive gateway has done so, or for 500 ms. Notes and undecided handoffs are lost.
//
// The leader keeps 131,072 locks and 64 MiB of notes, and drops those unused for 30 to 60 s.
package contention
