package standby

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// unannouncingSource returns one event of request.Through bytes, without transfer.DecodedBytesHeader.
type unannouncingSource struct {
	tagstorev1.UnimplementedBackupServer
}

func (unannouncingSource) ReadAppends(_ context.Context, request *tagstorev1.ReadAppendsRequest) (*tagstorev1.ReadAppendsResponse, error) {
	return &tagstorev1.ReadAppendsResponse{Appends: []*tagstorev1.StoredAppend{{Events: []*tagstorev1.Event{{Data: make([]byte, request.Through)}}}}}, nil
}

func TestUnannouncedPageReservesTheMaximumOnlyIfItIsLarge(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	tagstorev1.RegisterBackupServer(server, unannouncingSource{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	source, err := dialEndpoint(listener.Addr().String(), client.Config{}, nil)
	require.NoError(t, err)
	defer source.connection.Close()
	readPage := func(dataBytes uint64, availableBytes int64) error {
		_, err := source.readAnnouncedPage(t.Context(), &tagstorev1.ReadAppendsRequest{Through: dataBytes}, func(decodedBytes int64) bool { return decodedBytes <= availableBytes })
		return err
	}
	require.NoError(t, readPage(1<<20, unannouncedPageBytes))
	require.NoError(t, readPage(1<<20, 2<<20))
	require.ErrorIs(t, readPage(8<<20, 2<<20), transfer.ErrPageNotReserved)
	require.NoError(t, readPage(8<<20, unannouncedPageBytes))
}
