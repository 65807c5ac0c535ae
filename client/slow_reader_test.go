//go:build unix

package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// dialUnreadChannel returns a channel whose socket has one byte that no goroutine reads, and the function that reads it.
func dialUnreadChannel(t *testing.T) (unread *channel, readByte func()) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	unread = new(channel)
	gateway := &connection{address: listener.Addr().String(), dialSettings: &dialSettings{isTuned: true}}
	socket, err := gateway.dialSocket(t.Context(), &unread.peerState, false)
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = socket.Close(), accepted.Close() })
	_, err = accepted.Write([]byte{1, 2})
	require.NoError(t, err)
	readByte = func() {
		_, err := socket.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	readByte() // Both bytes have arrived.
	return unread, readByte
}

func TestSessionIsNotSilentWhileItsSocketHasUnreadBytes(t *testing.T) {
	unread, readByte := dialUnreadChannel(t)
	s := &session{channel: unread, pending: pendingTable{}}
	s.ctx, s.cancel = context.WithCancelCause(t.Context())
	c := &Client{current: s}
	for range 10 * maxSilentTicks {
		c.checkSession(s, time.Now(), nil)
	}
	require.NoError(t, context.Cause(s.ctx))
	readByte()
	for range maxSilentTicks {
		c.checkSession(s, time.Now(), nil)
	}
	require.ErrorIs(t, context.Cause(s.ctx), errUnresponsive)
}

func TestRangeIsNotSilentWhileItsSocketHasUnreadBytes(t *testing.T) {
	unread, readByte := dialUnreadChannel(t)
	var isSilent atomic.Bool
	go watchForSilence(t.Context(), unread, silenceCheckInterval, func() { isSilent.Store(true) })
	require.Never(t, isSilent.Load, 6*silenceCheckInterval, silenceCheckInterval)
	readByte()
	require.Eventually(t, isSilent.Load, time.Minute, silenceCheckInterval)
}
