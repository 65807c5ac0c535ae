package node

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/transport/handshake"
	"github.com/wildgate/tagstore/internal/testing/ports"
)

func TestRestartedVoterRefusesAProcessThatItsLogHasReplaced(t *testing.T) {
	config := NewStandaloneConfig(t.TempDir())
	ports.ReserveForTest(t, &config.PeerAddress)
	voter, err := StartStandalone(t.Context(), config)
	require.NoError(t, err)
	memberConfig := NewStandaloneConfig(t.TempDir())
	ports.ReserveForTest(t, &memberConfig.PeerAddress)
	memberConfig.Roles, memberConfig.Seeds = []string{"gateway"}, []string{string(voter.Info().ID)}
	member, err := Start(memberConfig)
	require.NoError(t, err)
	require.Eventually(t, member.IsReady, time.Minute, standalonePollInterval)
	view := member.view.Load()
	// The barrier of this check stores the commit of the registration.
	require.Eventually(t, func() bool { return len(voter.GetStatus().Problems) == 0 }, time.Minute, standalonePollInterval)
	require.NoError(t, member.Stop())
	require.NoError(t, voter.Stop())

	// It awaits the stopped member, and so gets no view.
	config.Seeds = []string{string(member.Info().ID)}
	voter, err = Start(config)
	require.NoError(t, err)
	defer func() { require.NoError(t, voter.Stop()) }()
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", config.PeerAddress)
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(20*time.Second)))
	earlier := handshake.Process{Nonce: 2, HistoryID: view.Map.GetHistoryID(), Incarnation: view.Incarnation - 1}
	require.NoError(t, handshake.Write(socket, handshake.Hello{Node: string(member.Info().ID), Process: earlier, Versions: member.Info().Versions}))
	_, err = io.Copy(io.Discard, socket)
	require.NoError(t, err, "the voter closes the connection")
}
