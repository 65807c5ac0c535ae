package tcp

import (
	"bytes"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestRawSyscallsKeepTheConnectionContract(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	writer, reader := UseRawSyscalls(dialed), UseRawSyscalls(accepted)
	defer reader.Close()

	require.NoError(t, writer.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err = writer.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	// The payload exceeds the socket buffers, so the write must wait and continue.
	payload := bytes.Repeat([]byte("1234567"), 4<<20)
	var writing errgroup.Group
	writing.Go(func() error {
		defer writer.Close()
		_, err := writer.Write(payload)
		return err
	})
	received, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.NoError(t, writing.Wait())
	require.True(t, bytes.Equal(payload, received))
	_, err = writer.Write(payload)
	require.ErrorIs(t, err, net.ErrClosed)
}
