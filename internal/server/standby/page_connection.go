package standby

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// Pages have their own connection to each endpoint. On a full link, a poll would wait behind them until its timeout.

// unannouncedPageBytes is assumed for a source of the first release with standbys. It covers a full page that ends with the largest append.
const unannouncedPageBytes = 12 << 20

// smallPageBytes covers the usual page of a transfer.RangeReader.
const smallPageBytes = 3 << 19

// readAnnouncedPage calls reserve between the header of the response and its message. See transfer.RangeReader.ReadPage.
func (e *endpoint) readAnnouncedPage(ctx context.Context, request *tagstorev1.ReadAppendsRequest, reserve func(decodedBytes int64) bool) (*tagstorev1.ReadAppendsResponse, error) {
	// Reserving unannouncedPageBytes for each page would leave few requests in flight. gRPC refuses a larger message before it decodes it.
	if e.hasSmallUnannouncedPages.Load() {
		page, err := e.receivePage(ctx, request, reserve, smallPageBytes, grpc.MaxCallRecvMsgSize(smallPageBytes))
		if status.Code(err) != codes.ResourceExhausted {
			return page, tagstorev1.FromGRPCError(err)
		}
		e.hasSmallUnannouncedPages.Store(false)
	}
	page, err := e.receivePage(ctx, request, reserve, unannouncedPageBytes)
	return page, tagstorev1.FromGRPCError(err)
}

// receivePage reserves decodedBytes unless the source announces a size.
func (e *endpoint) receivePage(ctx context.Context, request *tagstorev1.ReadAppendsRequest, reserve func(decodedBytes int64) bool,
	decodedBytes int64, options ...grpc.CallOption,
) (*tagstorev1.ReadAppendsResponse, error) {
	page, isAnnounced, err := transfer.ReceivePage(addToken(ctx, e.token), e.connection, request, reserve, decodedBytes, options...)
	if err == nil {
		e.hasSmallUnannouncedPages.Store(!isAnnounced && page.SizeVT() <= smallPageBytes)
	}
	return page, err
}

// monitoredCredentials stores the time of each read of page data in receivedAt.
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

// maxControlBytes covers the few HTTP/2 control frames that arrive together on an idle connection, such as a keepalive ping.
const maxControlBytes = 64

type monitoredConnection struct {
	net.Conn
	receivedAt *atomic.Pointer[time.Time]
}

func (c monitoredConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > maxControlBytes {
		c.receivedAt.Store(new(time.Now()))
	}
	return byteCount, err
}
