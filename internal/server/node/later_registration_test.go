package node

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/transport/handshake"
)

func TestOnlyVoterStopsAtTheHelloOfAPeerThatRefusesIt(t *testing.T) {
	t.Parallel()
	voter, err := StartStandalone(t.Context(), NewStandaloneConfig(t.TempDir()))
	require.NoError(t, err)
	defer func() { require.NoError(t, voter.Stop()) }()
	view, name := voter.view.Load(), string(voter.Info().ID)
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", name)
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, handshake.Write(socket, handshake.Hello{
		Node: socket.LocalAddr().String(), Process: handshake.Process{Nonce: 2, HistoryID: view.Map.GetHistoryID()},
		DialedNode: name, DialedIncarnation: view.Incarnation + 1, Versions: voter.Info().Versions,
	}))
	select {
	case err := <-voter.Failures():
		require.ErrorContains(t, err, "divergent history")
	case <-time.After(30 * time.Second):
		require.FailNow(t, "the voter still leads")
	}
}
