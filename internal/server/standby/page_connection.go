package standby

import (
	"context"
	"net"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// Pages have their own connection to each endpoint. On a full link, a poll would wait behind them until its timeout.

// unannouncedPageBytes is assumed for a source of the first release with standbys. It covers a full page that ends with the largest append.
const unannouncedPageBytes = 12 << 20

// readAnnouncedPage calls reserve between the header of the response and its message. See transfer.RangeReader.ReadPage.
func (e *endpoint) readAnnouncedPage(ctx context.Context, request *tagstorev1.ReadAppendsRequest, reserve func(decodedBytes int64) bool) (*tagstorev1.ReadAppendsResponse, error) {
	ctx, cancel := context.WithCancel(addToken(ctx, e.token))
	defer cancel()
	stream, err := e.connection.NewStream(ctx, &grpc.StreamDesc{}, tagstorev1.Backup_ReadAppends_FullMethodName)
	if err == nil {
		err = stream.SendMsg(request)
	}
	if err != nil {
		return nil, tagstorev1.FromGRPCError(err)
	}
	// A failed call has no header, and RecvMsg returns its error.
	if header, _ := stream.Header(); header != nil {
		decodedBytes := int64(unannouncedPageBytes)
		for _, value := range header.Get(transfer.DecodedBytesHeader) {
			if announced, err := strconv.ParseUint(value, 10, 32); err == nil {
				decodedBytes = int64(announced)
			}
		}
		if !reserve(decodedBytes) {
			return nil, transfer.ErrPageNotReserved
		}
	}
	page := new(tagstorev1.ReadAppendsResponse)
	return page, tagstorev1.FromGRPCError(stream.RecvMsg(page))
}

// monitoredCredentials stores the time of each read of its connections in receivedAt.
type monitoredCredentials struct {
	credentials.TransportCredentials
	receivedAt *atomic.Pointer[time.Time]
}

func (c monitoredCredentials) Clone() credentials.TransportCredentials {
	return monitoredCredentials{c.TransportCredentials.Clone(), c.receivedAt}
}

func (c monitoredCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, socket)
	if err != nil {
		return nil, nil, err
	}
	return monitoredConnection{connection, c.receivedAt}, info, nil
}

type monitoredConnection struct {
	net.Conn
	receivedAt *atomic.Pointer[time.Time]
}

func (c monitoredConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 {
		c.receivedAt.Store(new(time.Now()))
	}
	return byteCount, err
}
