package tcp

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/credentials"
)

// recordWriter splits writes as TLS does.
type recordWriter struct{ net.Conn }

func (w recordWriter) Write(data []byte) (int, error) {
	for record := range slices.Chunk(data, maxRecordBytes) {
		if _, err := w.Conn.Write(record); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestRecordsOfOneWriteLeaveTogetherAndCloseInterruptsThem(t *testing.T) {
	socket, peer := net.Pipe()
	connection, _, err := runHandshake(socket, func(records net.Conn) (net.Conn, credentials.AuthInfo, error) { return recordWriter{records}, nil, nil })
	require.NoError(t, err)
	data, failures := bytes.Repeat([]byte("abc"), maxRecordBytes), make(chan error, 2)
	go func() {
		for range 2 {
			_, err := connection.Write(data)
			failures <- err
		}
	}()
	received := make([]byte, 2*len(data))
	byteCount, err := peer.Read(received)
	require.NoError(t, err)
	require.Equal(t, data, received[:byteCount])
	require.NoError(t, <-failures)
	_, err = peer.Read(received[:1])
	require.NoError(t, err)
	require.NoError(t, connection.Close())
	require.ErrorIs(t, <-failures, io.ErrClosedPipe)
}
