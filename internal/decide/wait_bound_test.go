package decide

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// newContendedHarness returns an executor that needs the lock of "show", and does not trust its peers.
func newContendedHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.config.StateCodec = nil
	h.loadShow()
	h.items.cache.findEntry(newItem("show")).contendedUntil = Never
	return h
}

func TestLateRouteRefusesNewCommandsAtOnceAndNamesItsItem(t *testing.T) {
	h := newContendedHarness(t)
	var reported []error
	h.config.OnExcess = func(err error) { reported = append(reported, err) }
	for range maxLateCount - 1 {
		h.submitSale(unlimited, "show")
	}
	h.advanceClock(maxQueueDelay * 3 / 4)
	require.NoError(t, h.submitSale(unlimited, "show").Answer.Err)
	h.advanceClock(maxQueueDelay * 3 / 4)
	for range 2 {
		err := h.submitSale(unlimited, "show").Answer.Err
		require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(err))
		require.Regexp(t, `"show".*compare a total.*trust their peers`, err.Error())
		require.Equal(t, []error{err}, reported)
	}
	require.NoError(t, h.submitSale(unlimited, "other").Answer.Err)

	h.grantContended(h.takeLockRequests("show")...)
	for reads := takeRequests[*Read](h); len(reads) > 0; reads = takeRequests[*Read](h) {
		for _, read := range reads {
			read.Page = dcb.ReadPage{Head: 10, Position: 10}
			h.completeRequest(read)
		}
	}
	for _, m := range takeRequests[*Append](h) {
		h.commitAppend(m, h.GetPosition()+1)
	}
	require.NoError(t, h.submitSale(unlimited, "show").Answer.Err)
}

// See journal/bug-outage-refused-as-hot-item.md.
func TestKnownBugWaitDuringAnOutageRefusesCommands(t *testing.T) {
	h := newContendedHarness(t)
	commands := []*Command{h.submitSale(unlimited, "item whose read gets no answer")}
	for range 2 * maxLateCount {
		commands = append(commands, h.submitSale(unlimited, "show"))
		h.advanceClock(maintenanceInterval / 2)
	}
	var err error
	for _, command := range commands {
		err = cmp.Or(err, command.Answer.Err)
	}
	knownbug.Expect(t, "more commands than its processes can decide in turns", err)
}

func TestRouteThatWasLateKeepsItsLimit(t *testing.T) {
	const limit = maxLateCount + 1
	route := &entry{lateCount: maxLateCount, admittedCount: limit, load: &routeLoad{limit: limit}}
	d := &decision{route: route, command: new(Command)}
	require.True(t, d.joinsLateQueue(0))
	route.lateCount = 0
	require.True(t, d.joinsLateQueue(maxQueueDelay))
	route.admittedCount--
	require.False(t, d.joinsLateQueue(maxQueueDelay))
	route.admittedCount++
	require.False(t, d.joinsLateQueue(maxQueueDelay+routeLimitDuration))
}

func TestWaitForALockIsBoundedOnlyAmongIsolatedPeers(t *testing.T) {
	for name, test := range map[string]struct {
		configure func(h *harness)
		expected  dcb.Code
	}{
		"Isolated": {func(*harness) {}, dcb.CodeOverloaded},
		"Trusting": {func(h *harness) { h.config.StateCodec = h }, ""},
		"Alone":    {func(h *harness) { h.SetPeerCount(0) }, ""},
		"LongHistory": {func(h *harness) {
			h.items.cache.findEntry(newItem("show")).incompleteReadCount = maxLockedPageCount + 1
		}, ""},
	} {
		h := newContendedHarness(t)
		command := h.submitSale(unlimited, "show")
		test.configure(h)
		h.advanceClock(maxTurnWait)
		require.NoError(t, command.Answer.Err, name)
		h.advanceClock(maintenanceInterval)
		require.Equal(t, test.expected, dcb.GetCode(command.Answer.Err), name)
	}
}
