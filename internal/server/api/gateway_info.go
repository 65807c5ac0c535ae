package api

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/balance"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const gatewayInfoMaxAge = 200 * time.Millisecond

// gatewayInfoCache shares one GatewayInfo among all streams. The pointer
// changes only when the content does.
type gatewayInfoCache struct {
	build  func() *tagstorev1.GatewayInfo
	latest atomic.Pointer[tagstorev1.GatewayInfo]
	// mutex is held during a refresh and guards buildTime.
	mutex     sync.Mutex
	buildTime time.Time
}

// getFresh waits for a refresh if one is due.
func (c *gatewayInfoCache) getFresh() *tagstorev1.GatewayInfo {
	c.mutex.Lock()
	c.refreshAndUnlock()
	return c.latest.Load()
}

// startRefresh never waits, so that a slow status cannot delay heartbeats.
func (c *gatewayInfoCache) startRefresh() {
	if c.mutex.TryLock() {
		go c.refreshAndUnlock()
	}
}

func (c *gatewayInfoCache) refreshAndUnlock() {
	defer c.mutex.Unlock()
	if time.Since(c.buildTime) < gatewayInfoMaxAge {
		return
	}
	if info := c.build(); !proto.Equal(info, c.latest.Load()) {
		c.latest.Store(info)
	}
	c.buildTime = time.Now()
}

func (s *Server) getRouting() dcb.Status {
	if s.config.GetRouting != nil {
		return s.config.GetRouting()
	}
	status := s.config.GetStatus()
	status.Ready = s.config.IsReady()
	return status
}

func (s *Server) buildGatewayInfo() *tagstorev1.GatewayInfo {
	status := s.getRouting()
	info := &tagstorev1.GatewayInfo{ClusterId: status.ClusterID, Ready: status.Ready && s.lifetime.Err() == nil && len(s.config.Lanes) > 0}
	info.HasDownPartition = slices.ContainsFunc(s.config.Lanes, func(lane backend.Backend) bool {
		reporter, isReporter := lane.(interface{ HasDownPartition() bool })
		return isReporter && reporter.HasDownPartition()
	})
	for _, node := range status.Nodes {
		if node.Alive && node.PreferredGateway {
			info.Gateways = append(info.Gateways, node.GRPCAddress)
		}
	}
	for _, gateway := range s.clients.GetGateways() {
		if gateway.IsSlow {
			info.Gateways = slices.DeleteFunc(info.Gateways, func(address string) bool { return address == gateway.Address })
		}
	}
	slices.Sort(info.Gateways)
	return info
}

// Clients returns the registry of the Pipeline streams, which also has the load of other gateways.
func (s *Server) Clients() *balance.Registry { return &s.clients }

// AcceptsClients returns the readiness that clients were last told. It never waits.
func (s *Server) AcceptsClients() bool {
	s.info.startRefresh()
	return s.info.latest.Load().GetReady()
}

func getMobility(ctx context.Context) balance.Mobility {
	switch values := metadata.ValueFromIncomingContext(ctx, tagstorev1.BalancingHeader); {
	case slices.Contains(values, tagstorev1.BalancingUnassigned):
		return balance.Unassigned
	case slices.Contains(values, tagstorev1.BalancingAssigned):
		return balance.Assigned
	default:
		return balance.Pinned
	}
}
