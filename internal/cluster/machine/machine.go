// Package machine defines how deterministic state machines are driven. The
// server and the simulator each implement Environment and run the same machines.
package machine

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// TickInterval is the longest time between two calls of Machine.Flush, unless the machine is idle.
const TickInterval = 10 * time.Millisecond

// MaxIdleDuration is the longest time between two flushes of an idle machine.
const MaxIdleDuration = time.Second

// Machine is a state machine with a single owner. It starts no goroutines,
// reads no clock, and never lets map iteration order affect its output.
type Machine interface {
	// Step handles one message. Messages may be lost, delayed, duplicated or
	// reordered. They are immutable, and the receiver may retain them.
	Step(from protocol.Address, message protocol.Message)
	// Flush runs after each group of steps and completions, and at least every
	// TickInterval. It sends accumulated batches and handles timeouts.
	Flush()
}

// Idler is optionally implemented by a Machine, to save the wakeups of ticks that it does not need.
type Idler interface {
	// GetIdleDuration is called after Flush. It returns for how long the
	// machine needs no further Flush, unless a step occurs.
	GetIdleDuration() time.Duration
}

// Environment supplies time, randomness, the network and concurrency. Only
// Logger and Probe may be called from background or parallel work.
type Environment interface {
	// Address is the machine's own address.
	Address() protocol.Address
	// Now is monotonic time since an arbitrary origin. It is cheap to call.
	Now() time.Duration
	// WallTime may jump. It is for event timestamps, and for reporting a wrong clock.
	WallTime() time.Time
	Random() *rand.Rand
	Logger() *slog.Logger
	// Send never blocks. The caller must not modify message, or any memory
	// that it references, afterwards. If to.Via is set, that node forwards it.
	Send(to protocol.Address, message protocol.Message)
	// ScheduleFlush requests a Flush at the time at, or soon after. Every Flush
	// cancels the request, so a machine repeats it for as long as it applies.
	ScheduleFlush(at time.Duration)
	// RunInBackground runs work, typically disk I/O, concurrently with the
	// machine and with other work. It then runs done as a step of the machine.
	RunInBackground(work, done func())
	// Probe counts one execution of the rare branch called name.
	Probe(name string)
	// Fail stops the node. The machine receives no further calls, and
	// messages that it sends afterwards are dropped.
	Fail(err error)
}
