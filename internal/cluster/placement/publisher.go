package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// subscriptionTimeout is how long a heartbeat subscribes its sender to pushed updates.
	subscriptionTimeout = 3 * HeartbeatInterval
	// maxHistoryLength bounds the earlier maps from which a delta can start. A
	// subscriber that is further behind receives the whole map.
	maxHistoryLength = 16
)

// Publisher sends the map and the leader's identity to the membership agents
// that send it heartbeats. The leader and each relay have one.
type Publisher struct {
	env        machine.Environment
	clusterMap *protocol.ClusterMap
	leader     protocol.NodeID
	term       uint64
	history    []*protocol.ClusterMap
	// updates caches, by base version, the messages that lead to clusterMap.
	updates     map[uint64]*protocol.MapUpdate
	subscribers map[protocol.NodeID]subscription
}

type subscription struct {
	// mapVersion assumes that every update arrived. A heartbeat after resendAt corrects it.
	mapVersion uint64
	deadline   time.Duration
	// resendAt is when a heartbeat with an earlier version means that an update was lost, and not that it is in flight.
	resendAt time.Duration
}

// NewPublisher returns a publisher without a map. Publish must be called first.
func NewPublisher(env machine.Environment) *Publisher {
	return &Publisher{env: env, updates: map[uint64]*protocol.MapUpdate{}, subscribers: map[protocol.NodeID]subscription{}}
}

// Publish pushes m, leader and term to every subscriber.
func (p *Publisher) Publish(m *protocol.ClusterMap, leader protocol.NodeID, term uint64) {
	now := p.env.Now()
	maps.DeleteFunc(p.subscribers, func(_ protocol.NodeID, s subscription) bool { return now >= s.deadline })
	if len(p.subscribers) == 0 {
		p.history = nil
	} else if p.clusterMap != nil && p.clusterMap.Version != m.Version {
		p.history = append(p.history, p.clusterMap)
		p.history = slices.Delete(p.history, 0, max(0, len(p.history)-maxHistoryLength))
	}
	p.clusterMap, p.leader, p.term = m, leader, term
	clear(p.updates)
	for _, id := range slices.Sorted(maps.Keys(p.subscribers)) {
		p.subscribers[id] = p.sendUpdate(id, p.subscribers[id])
	}
}

// AnswerHeartbeat updates node id, which has mapVersion, and subscribes it.
func (p *Publisher) AnswerHeartbeat(id protocol.NodeID, mapVersion uint64) {
	subscriber := p.subscribers[id]
	if mapVersion > subscriber.mapVersion || p.env.Now() >= subscriber.resendAt {
		subscriber.mapVersion = mapVersion
	}
	p.addSubscriber(id, p.sendUpdate(id, subscriber))
}

func (p *Publisher) addSubscriber(id protocol.NodeID, subscriber subscription) {
	if _, subscribed := p.subscribers[id]; subscribed || len(p.subscribers) < MaxNodeCount {
		subscriber.deadline = p.env.Now() + subscriptionTimeout
		p.subscribers[id] = subscriber
	}
}

// sendUpdate returns subscriber as it is once the update has arrived.
func (p *Publisher) sendUpdate(id protocol.NodeID, subscriber subscription) subscription {
	update := p.buildUpdate(subscriber.mapVersion)
	p.env.Send(protocol.GetAgentAddress(id), update)
	nodeCount := 0
	if update.Map != nil {
		nodeCount = len(update.Map.Nodes)
	} else if update.Delta != nil {
		nodeCount = len(update.Delta.Nodes)
	}
	// A large update can take longer than a heartbeat interval, and repeating it would delay it further.
	subscriber.resendAt = max(subscriber.resendAt, p.env.Now()+ScaleTimeout(HeartbeatInterval, nodeCount)-HeartbeatInterval)
	subscriber.mapVersion = max(subscriber.mapVersion, p.clusterMap.Version)
	return subscriber
}

func (p *Publisher) buildUpdate(baseVersion uint64) *protocol.MapUpdate {
	if cached := p.updates[baseVersion]; cached != nil {
		return cached
	}
	update := &protocol.MapUpdate{ClusterID: p.clusterMap.ClusterID, Recoveries: p.clusterMap.History.Recoveries, Leader: p.leader, Term: p.term}
	if index := slices.IndexFunc(p.history, func(m *protocol.ClusterMap) bool { return m.Version == baseVersion }); index >= 0 {
		update.Delta = computeDelta(p.history[index], p.clusterMap)
		p.updates[baseVersion] = update
	} else if baseVersion < p.clusterMap.Version {
		update.Map = p.clusterMap
	}
	return update
}
