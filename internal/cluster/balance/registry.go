package balance

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// maxReportedClients bounds the clients in a report, and so the moves from one gateway in a round.
	maxReportedClients = 32
	// moveTimeout is how long a client that was told to move counts as gone. One
	// that cannot reach other gateways thus leaves the moves to the other clients.
	moveTimeout = 10 * time.Second
)

// Mobility is what a client has declared about following advice.
type Mobility int

// The mobilities.
const (
	// Pinned clients follow no advice.
	Pinned Mobility = iota
	// Unassigned clients have chosen the gateway by themselves.
	Unassigned
	// Assigned clients have followed advice, or replaced a failed gateway.
	Assigned
)

// Gateway is an entry of the leader's table.
type Gateway struct {
	protocol.GatewayLoad
	// Address is the gRPC address.
	Address string
	// SharesZone is set for a gateway in this node's zone, also if that has no name.
	IsLocal, SharesZone bool
}

// Registry holds the clients of a node and the latest table. It connects the
// API to the Balancer, and is safe for concurrent use. The zero value is empty.
type Registry struct {
	mutex   sync.Mutex
	clients map[uint64]*Client
	lastID  uint64
	// gateways is immutable, and sorted by utilization and then client count.
	gateways []Gateway
	// redirectCounts counts by address the new clients that gateways may not
	// include: those since the latest table, and those since the one before.
	redirectCounts [2]map[string]uint32
	// sampledAt is the time of the latest sampleClients.
	sampledAt time.Duration
}

// Client is one stream of calls.
type Client struct {
	// Moves delivers the address of a gateway to which the client should move.
	Moves chan string

	registry  *Registry
	id        uint64
	isMovable bool
	callCount atomic.Int64

	// registry.mutex guards the fields below. callRate is smoothed like the utilization.
	callRate     int64
	leavingUntil time.Duration
	// rank is the number of movable clients that are heavier.
	rank int
}

// AddClient registers a stream. redirect, unless empty, is the address of a
// gateway with fewer clients, which an Unassigned client should use instead.
func (r *Registry) AddClient(mobility Mobility) (client *Client, redirect string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.clients == nil {
		r.clients = map[uint64]*Client{}
	}
	r.lastID++
	client = &Client{Moves: make(chan string, 1), registry: r, id: r.lastID, isMovable: mobility != Pinned, rank: len(r.clients)}
	if mobility == Unassigned {
		if redirect = r.chooseRedirect(); redirect != "" {
			client.leavingUntil = r.sampledAt + moveTimeout
		}
	}
	r.clients[client.id] = client
	return client, redirect
}

// chooseRedirect returns "" unless a gateway has fewer clients than this one, and is not busier.
func (r *Registry) chooseRedirect() (address string) {
	// With a fixed order, clients that connect one after another get different gateways.
	gateways := slices.SortedFunc(slices.Values(r.gateways), func(a, b Gateway) int { return cmp.Compare(a.Address, b.Address) })
	localIndex := slices.IndexFunc(gateways, func(g Gateway) bool { return g.IsLocal })
	if localIndex < 0 {
		return ""
	}
	local, lowestCount := gateways[localIndex], uint32(0)
	for _, client := range r.clients {
		if r.isStaying(client) {
			lowestCount++
		}
	}
	// Starting after the local entry makes gateways that redirect at the same time choose differently.
	for _, other := range slices.Concat(gateways[localIndex+1:], gateways[:localIndex]) {
		count := other.ClientCount + r.redirectCounts[0][other.Address] + r.redirectCounts[1][other.Address]
		if !other.IsSlow && count < lowestCount && other.Utilization <= local.Utilization+utilizationNoise {
			address, lowestCount = other.Address, count
		}
	}
	if address != "" {
		r.redirectCounts[0][address]++
	}
	return address
}

func (r *Registry) isStaying(client *Client) bool {
	return client.isMovable && r.sampledAt >= client.leavingUntil
}

// GetGateways returns the preferred gateways that answer the leader, idlest
// first. The caller must not modify them. Only preferred gateways and voters
// have this table, or beyond maxTablePartSize gateways a part
// of it with all slow ones. It is at most a few rounds old, or else empty.
func (r *Registry) GetGateways() []Gateway {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.gateways
}

func (r *Registry) setGateways(gateways []Gateway) {
	slices.SortStableFunc(gateways, func(a, b Gateway) int {
		return cmp.Or(cmp.Compare(a.Utilization, b.Utilization), cmp.Compare(a.ClientCount, b.ClientCount))
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.gateways, r.redirectCounts = gateways, [2]map[string]uint32{{}, r.redirectCounts[0]}
}

// sampleClients divides utilization among the clients by their calls. It
// returns the number of movable clients, and the heaviest and lightest of those
// that may move. The heaviest client never may: it would take the load along.
func (r *Registry) sampleClients(utilization protocol.Utilization, now time.Duration) (stayingCount uint32, candidates []protocol.ClientLoad) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sampledAt = now
	totalRate := int64(0)
	for _, client := range r.clients {
		client.callRate = client.callRate/2 + client.callCount.Swap(0)
		totalRate += client.callRate
	}
	clients := slices.SortedFunc(maps.Values(r.clients), func(a, b *Client) int {
		return cmp.Or(cmp.Compare(b.callRate, a.callRate), cmp.Compare(a.id, b.id))
	})
	clients = slices.DeleteFunc(clients, func(client *Client) bool { return now < client.leavingUntil })
	for index, client := range clients {
		if !client.isMovable {
			continue
		}
		client.rank = int(stayingCount)
		if stayingCount++; index > 0 {
			// Rounding up distinguishes every active client from an idle one.
			share := (int64(utilization)*client.callRate + max(totalRate, 1) - 1) / max(totalRate, 1)
			candidates = append(candidates, protocol.ClientLoad{ID: client.id, Utilization: protocol.Utilization(share)})
		}
	}
	if len(candidates) > maxReportedClients {
		candidates = slices.Concat(candidates[:maxReportedClients/2], candidates[len(candidates)-maxReportedClients/2:])
	}
	return stayingCount, candidates
}

func (r *Registry) moveClient(id uint64, address string, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if client := r.clients[id]; client != nil && r.isStaying(client) {
		client.leavingUntil = now + moveTimeout
		select {
		case client.Moves <- address:
		default:
		}
	}
}

// AddCalls records that count calls of the client were answered.
func (c *Client) AddCalls(count int) { c.callCount.Add(int64(count)) }

// GetFallback returns the address of the gateway that the client should use if
// this one fails or is slow, or "". The n-th client gets the n-th idlest gateway.
// A zone may fail as a whole, so its clients are numbered together, and get gateways of other zones.
func (c *Client) GetFallback() string {
	c.registry.mutex.Lock()
	defer c.registry.mutex.Unlock()
	if !c.isMovable {
		return ""
	}
	gateways, rank := c.registry.gateways, c.rank
	targets := slices.DeleteFunc(slices.Clone(gateways), func(g Gateway) bool { return g.IsLocal || g.IsSlow })
	if localIndex := slices.IndexFunc(gateways, func(g Gateway) bool { return g.IsLocal }); slices.ContainsFunc(targets, func(g Gateway) bool { return !g.SharesZone }) {
		targets = slices.DeleteFunc(targets, func(g Gateway) bool { return g.SharesZone })
		// The clients of the busiest gateway come first.
		for _, busier := range gateways[localIndex+1:] {
			if busier.SharesZone {
				rank += int(busier.ClientCount)
			}
		}
	}
	if len(targets) == 0 {
		return ""
	}
	return targets[rank%len(targets)].Address
}

// Close removes the client from its registry.
func (c *Client) Close() {
	c.registry.mutex.Lock()
	defer c.registry.mutex.Unlock()
	delete(c.registry.clients, c.id)
}
