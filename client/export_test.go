package client

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/credit"
)

// SetRateSampleBytes scales, until t ends, the rate from which a subscription is fast.
func SetRateSampleBytes(t *testing.T, byteCount int) {
	original := rateSampleBytes
	rateSampleBytes = byteCount
	t.Cleanup(func() { rateSampleBytes = original })
}

// TreatGatewaysAsRemote enables compression on loopback until t ends.
func TreatGatewaysAsRemote(t *testing.T) {
	original := shouldCompress
	shouldCompress = func(_ net.Conn, usesTLS bool) bool { return !usesTLS }
	t.Cleanup(func() { shouldCompress = original })
}

func (c *Client) ReadRange(ctx context.Context, request *dcb.ReadRequest) (dcb.ReadPage, error) {
	return c.readRange(ctx, request)
}

func (c *Client) AvoidRangeGateways(addresses []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, address := range addresses {
		c.ranges.failureTimes[address] = time.Now()
	}
}

// CountAvoidedRangeGateways includes the gateways whose failurePenalty has expired.
func (c *Client) CountAvoidedRangeGateways() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.ranges.failureTimes)
}

// SetResolver replaces the lookup of endpoints until t ends.
func SetResolver(t *testing.T, resolve func() []string) {
	original := resolveName
	resolveName = func(context.Context, string) ([]string, error) { return resolve(), nil }
	t.Cleanup(func() { resolveName = original })
}

// SetHeartbeatTimeout applies to the subscriptions that start before t ends.
func SetHeartbeatTimeout(t *testing.T, timeout time.Duration) {
	original := initialHeartbeatTimeout
	initialHeartbeatTimeout = timeout
	t.Cleanup(func() { initialHeartbeatTimeout = original })
}

// CountDelayedCalls returns the number of calls that wait for the timer of a resend.
func (c *Client) CountDelayedCalls() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.delayed)
}

// FillBacklog makes the unfinished calls exceed maxOutstandingBytes for the rest of the test.
func (c *Client) FillBacklog() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.outstandingBytes += maxOutstandingBytes
}

// ResetOverloadDetector discards the growth of the backlog. If every callback calls it, the client never detects an overload.
func (c *Client) ResetOverloadDetector() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.backlog.overload = credit.OverloadDetector{}
}

// DisableSessionTimeouts keeps the open sessions however long their gateways are silent.
func (c *Client) DisableSessionTimeouts() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.sessions)
}
