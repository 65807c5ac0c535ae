package compression_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/runtime/compression"
)

type fakeSocket struct {
	net.Conn
	remoteIP string
}

func (fakeSocket) LocalAddr() net.Addr    { return &net.TCPAddr{IP: net.ParseIP("192.0.2.1")} }
func (s fakeSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(s.remoteIP)} }

func TestOnlyPlaintextToAnotherHostIsCompressed(t *testing.T) {
	for remoteIP, expected := range map[string]bool{"192.0.2.2": true, "192.0.2.1": false, "127.0.0.2": false, "::1": false} {
		require.Equal(t, expected, compression.ShouldCompress(fakeSocket{remoteIP: remoteIP}, false), remoteIP)
		require.False(t, compression.ShouldCompress(fakeSocket{remoteIP: remoteIP}, true), remoteIP)
	}
}
