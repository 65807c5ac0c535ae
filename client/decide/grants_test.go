package decide

import (
	"testing"

	"github.com/stretchr/testify/require"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func TestTurnRequestMovesToNewHomeGateway(t *testing.T) {
	const key = uint64(7)
	e := newEngine(nil, rules{}, Options{})
	defer e.cancel()
	for _, address := range []string{"first", "second"} {
		e.group.sessions[address] = &session{address: address, cancel: func() {}}
		e.setMembers(e.group.sessions[address], []*tagstorev1.GroupMember{{SessionId: 1, ProcessId: e.group.processID}})
	}
	// The entry is not loaded, so the decision keeps its turn while it waits for a read.
	route := &entry{}
	d := &decision{ctx: t.Context(), route: route, entries: []*entry{route}, turnKeys: []uint64{key}}
	e.trackDecision(d)
	e.acquireNextTurn(d)

	e.endSession(e.group.home)
	require.True(t, d.isAwaitingTurn, "the decision must not run before a gateway grants its turn")
	require.Equal(t, []uint64{key}, e.group.home.request.AcquiredKeys)

	e.handleResponse(e.group.home, &tagstorev1.JoinResponse{GrantedKeys: []uint64{key}}, nil)
	require.True(t, d.holdsTurn(key))
}
