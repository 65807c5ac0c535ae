package tcp

import (
	"net"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBothEndsReplaceOnlyBBR(t *testing.T) {
	systemDefault, err := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control")
	require.NoError(t, err)
	expected := strings.TrimSpace(string(systemDefault))
	if strings.HasPrefix(expected, "bbr") {
		expected = "reno"
	}
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	dialed, err := Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	for _, connection := range []net.Conn{dialed, accepted} {
		raw, err := connection.(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		require.NoError(t, raw.Control(func(descriptor uintptr) {
			name, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			require.NoError(t, err)
			require.Equal(t, expected, name)
		}))
		require.NoError(t, connection.Close())
	}
}
