package decide

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"unsafe"

	"github.com/wildgate/tagstore/client"
)

// A program that registers one decider twice on one client, with different closures, has two
// configurations of it, such as one per tenant. They may select equal items and still decide
// differently, so the later registration exchanges no commands or states with any other.

// closureSet has the addresses of the objects that hold the variables which a decider's functions capture.
type closureSet [3]unsafe.Pointer

type registration struct {
	client   *client.Client
	identity uint64
	closures closureSet
}

var registrations struct {
	sync.Mutex
	open []*registration
}

func listClosures[Command, Result any](decider *Decider[Command, Result]) closureSet {
	return closureSet{getClosure(decider.Query), getClosure(decider.Decide), getClosure(decider.Limits)}
}

func getClosure[Function any](function Function) unsafe.Pointer {
	return *(*unsafe.Pointer)(unsafe.Pointer(&function))
}

// recordRegistration gives r a code hash of its own if c has an open registration that differs only in its closures.
func recordRegistration(c *client.Client, r *rules, logger *slog.Logger, closures closureSet) (unregister func()) {
	added := &registration{c, r.hashIdentity(), closures}
	registrations.Lock()
	defer registrations.Unlock()
	if slices.ContainsFunc(registrations.open, func(other *registration) bool {
		return other.client == c && other.identity == added.identity && other.closures != closures
	}) {
		r.codeHash = rand.Uint64()
		cmp.Or(logger, slog.Default()).Warn("tagstore: the client already has this decider with other captured variables, "+
			"so this handle forwards no commands; give each configuration its own Name or Version", "decider", r.name)
	}
	registrations.open = append(registrations.open, added)
	return func() {
		registrations.Lock()
		defer registrations.Unlock()
		registrations.open = slices.DeleteFunc(registrations.open, func(other *registration) bool { return other == added })
	}
}
