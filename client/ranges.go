package client

import (
	"context"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// The ranges of a long read go to several gateways in turn, each as a call of
// its own. No gateway then carries the whole read, pages are encoded and decoded
// in parallel, and they do not delay the calls of the session.

const (
	// maxRangeGateways bounds the connections that ranges open.
	maxRangeGateways = 8
	// rangeSilenceTimeout is the least time without received bytes after which a range is abandoned.
	rangeSilenceTimeout = 400 * time.Millisecond
)

// rangeRouter is the state of selectRangeGateway. Client.mutex guards it.
type rangeRouter struct {
	requestCount int
	// failureTimes is separate from Client.failureTimes, so that a slow range does not move the session.
	failureTimes map[string]time.Time
}

// readRange reads one page from the next gateway. After any failure it uses the
// session instead, which retries and classifies errors.
func (c *Client) readRange(ctx context.Context, request *dcb.ReadRequest) (dcb.ReadPage, error) {
	if address := c.selectRangeGateway(); address != "" {
		page, err := c.readPageFrom(ctx, address, request)
		if err == nil {
			return page, nil
		}
		if ctx.Err() == nil {
			c.mutex.Lock()
			c.ranges.failureTimes[address] = time.Now()
			c.mutex.Unlock()
		}
	}
	return awaitCall(ctx, c, request, c.startRead)
}

// selectRangeGateway returns "" if the range has to use the session.
func (c *Client) selectRangeGateway() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || c.config.DisableRetries {
		return ""
	}
	addresses := slices.DeleteFunc(c.rankAddresses(), func(address string) bool {
		isAllowed := address == c.current.connection.address || !c.config.DisableDiscovery && slices.Contains(c.gateways, address)
		return !isAllowed || time.Since(c.ranges.failureTimes[address]) < failurePenalty
	})
	if len(addresses) == 0 {
		return ""
	}
	c.ranges.requestCount++
	return addresses[c.ranges.requestCount%min(len(addresses), maxRangeGateways)]
}

func (c *Client) readPageFrom(ctx context.Context, address string, request *dcb.ReadRequest) (dcb.ReadPage, error) {
	gateway, err := c.connections.getConnection(address)
	if err != nil {
		return dcb.ReadPage{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go cancelWhenSilent(ctx, gateway, cancel)
	message := &tagstorev1.ReadPageRequest{Read: tagstorev1.FromReadRequest(request), ClusterId: c.ClusterID()}
	stream, err := tagstorev1.NewEventStoreClient(gateway).ReadPage(ctx, message)
	if err != nil {
		return dcb.ReadPage{}, err
	}
	response, err := stream.Recv()
	return response.ToDCB(), err
}

func cancelWhenSilent(ctx context.Context, gateway *connection, cancel context.CancelFunc) {
	for ctx.Err() == nil {
		readCount := gateway.readCount.Load()
		select {
		case <-ctx.Done():
		case <-time.After(rangeSilenceTimeout):
			if gateway.readCount.Load() == readCount {
				cancel()
			}
		}
	}
}
