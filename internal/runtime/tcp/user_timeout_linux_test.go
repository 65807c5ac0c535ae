package tcp

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAcceptedConnectionHasTheUserTimeout(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := WithUserTimeout(listener, 3*time.Second).Accept()
	require.NoError(t, err)
	defer accepted.Close()
	file, err := accepted.(*net.TCPConn).File()
	require.NoError(t, err)
	defer file.Close()
	milliseconds, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	require.NoError(t, err)
	require.Equal(t, 3000, milliseconds)
}
