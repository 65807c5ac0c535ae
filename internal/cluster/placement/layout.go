package placement

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file plans the layout that all moves lead to. It depends on the nodes alone, not on their free space, which the moves
// themselves change. journal/replica-placement.md compares it with other designs.

// layout holds the replicas of each partition.
type layout [][]protocol.NodeID

// getLayout assumes that every move in progress completes.
func getLayout(m *protocol.ClusterMap) layout {
	current := make(layout, len(m.Partitions))
	for index, partition := range m.Partitions {
		if current[index] = partition.Replicas; partition.Learner != "" {
			current[index] = append(omitNode(partition.Replicas, partition.Source), partition.Learner)
		}
	}
	return current
}

func omitNode(ids []protocol.NodeID, omitted protocol.NodeID) []protocol.NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(id protocol.NodeID) bool { return id == omitted })
}

func (l layout) countReplicas() map[protocol.NodeID]int {
	counts := map[protocol.NodeID]int{}
	for _, replicas := range l {
		for _, id := range replicas {
			counts[id]++
		}
	}
	return counts
}

// replicaSet is the partitions that have the same replicas.
type replicaSet struct {
	// hosts omits the replicas that should hold nothing.
	hosts      []*host
	partitions []int
}

func (l layout) listSets(hosts []*host) (sets []*replicaSet) {
	byID, byReplicas := map[protocol.NodeID]*host{}, map[[ReplicaCount]protocol.NodeID]*replicaSet{}
	for _, h := range hosts {
		byID[h.id] = h
	}
	for index, replicas := range l {
		var key [ReplicaCount]protocol.NodeID
		copy(key[:], slices.Sorted(slices.Values(replicas)))
		if byReplicas[key] == nil {
			set := new(replicaSet)
			for _, id := range key {
				if byID[id] != nil {
					set.hosts = append(set.hosts, byID[id])
				}
			}
			byReplicas[key], sets = set, append(sets, set)
		}
		byReplicas[key].partitions = append(byReplicas[key].partitions, index)
	}
	return sets
}

// isValid reports whether l names only nodes of m, and has the quotas and the spread that they require.
func (l layout) isValid(m *protocol.ClusterMap, limits hostLimits) bool {
	// With fewer hosts than replicas, the quotas hold whichever other nodes l names.
	for id := range l.countReplicas() {
		if m.FindNode(id) == nil {
			return false
		}
	}
	hosts := chooseHosts(m, l, limits)
	return meetsQuotas(hosts, l.listSets(hosts))
}

// planLayout returns the layout of m if it needs no change, and otherwise a layout that needs none and keeps most of its replicas.
func planLayout(m *protocol.ClusterMap, limits hostLimits) layout {
	// A plan changes the order of the candidates, so a second one may differ.
	const maxPlanCount = 4
	current := getLayout(m)
	for range maxPlanCount {
		hosts := chooseHosts(m, current, limits)
		sets := current.listSets(hosts)
		setCount, isValid := len(sets), meetsQuotas(hosts, sets)
		planned := buildLayout(hosts, sets, len(current))
		// Fewer sets alone are worth the copies only if there are more sets than hosts.
		if isValid && setCount <= max(len(hosts), len(planned.listSets(nil))) {
			break
		}
		current = planned
	}
	return current
}

// meetsQuotas reports whether sets have the replica counts of the quotas, and are spread as far as hosts allow.
func meetsQuotas(hosts []*host, sets []*replicaSet) bool {
	for _, set := range sets {
		isSpread := true
		for _, h := range set.hosts {
			isSpread = isSpread && h.canJoinSet()
			h.addShare(1)
		}
		for _, h := range set.hosts {
			h.addShare(-1)
		}
		if !isSpread || len(set.hosts) < min(ReplicaCount, len(hosts)) {
			return false
		}
	}
	return !slices.ContainsFunc(hosts, func(h *host) bool { return h.replicaCount != h.getQuota() })
}

func (h *host) canJoinSet() bool {
	return !slices.ContainsFunc(h.domains[:], func(d *domain) bool { return d.share == d.maxShare })
}

func (h *host) addShare(count int) {
	for _, d := range h.domains {
		d.share += count
	}
}

// buildLayout consumes the quotas of hosts and the partitions of sets. Each new set resembles a current one, and takes as many partitions as the quotas
// allow. So it either exhausts a host, or leaves a domain that every later set must include, which bounds the number of sets.
func buildLayout(hosts []*host, sets []*replicaSet, partitionCount int) layout {
	planned := make(layout, partitionCount)
	for remainingCount := partitionCount; remainingCount > 0; {
		model := slices.MaxFunc(sets, func(a, b *replicaSet) int {
			return cmp.Or(len(a.partitions)-len(b.partitions), a.countUnfilledHosts()-b.countUnfilledHosts())
		})
		members := chooseMembers(hosts, model, remainingCount)
		count := getMaxSetSize(hosts, remainingCount)
		var replicas []protocol.NodeID
		for _, h := range members {
			h.addShare(-1)
			h.addQuota(-count)
			replicas = append(replicas, h.id)
		}
		slices.Sort(replicas)
		for range count {
			source := slices.MaxFunc(sets, func(a, b *replicaSet) int {
				return cmp.Or(a.countCommonHosts(members)-b.countCommonHosts(members), b.countUnfilledHosts()-a.countUnfilledHosts())
			})
			planned[source.partitions[0]], source.partitions = replicas, source.partitions[1:]
			for _, h := range source.hosts {
				h.replicaCount--
			}
			if len(source.partitions) == 0 {
				sets = slices.DeleteFunc(sets, func(set *replicaSet) bool { return set == source })
			}
		}
		remainingCount -= count
	}
	return planned
}

func (s *replicaSet) countUnfilledHosts() (count int) {
	for _, h := range s.hosts {
		count += min(h.getQuota(), 1)
	}
	return count
}

func (s *replicaSet) countCommonHosts(members []*host) (count int) {
	for _, h := range s.hosts {
		if slices.Contains(members, h) {
			count++
		}
	}
	return count
}

// chooseMembers adds each member to the shares of its domains. It first serves the domains whose quotas
// the later sets could not take, from nodes to zones. It prefers the hosts of model, then those that lack the most replicas.
func chooseMembers(hosts []*host, model *replicaSet, partitionCount int) (members []*host) {
	getUrgency := func(h *host) int {
		level := slices.IndexFunc(h.domains[:], func(d *domain) bool { return d.quota-d.share > d.maxShare*(partitionCount-1) })
		if level < 0 {
			return 0
		}
		return levelCount - level
	}
	for range min(ReplicaCount, len(hosts)) {
		var best *host
		for _, h := range hosts {
			if h.getQuota() > 0 && h.canJoinSet() && (best == nil || cmp.Or(getUrgency(h)-getUrgency(best),
				compareBools(slices.Contains(model.hosts, h), slices.Contains(model.hosts, best)),
				h.getQuota()-h.replicaCount-(best.getQuota()-best.replicaCount)) > 0) {
				best = h
			}
		}
		best.addShare(1)
		members = append(members, best)
	}
	return members
}

// getMaxSetSize returns the number of partitions that the set in the shares can take, so that the others can still take the remaining quotas.
func getMaxSetSize(hosts []*host, partitionCount int) int {
	size := partitionCount
	for _, h := range hosts {
		for _, d := range h.domains {
			if d.share > 0 {
				size = min(size, d.quota/d.share)
			}
			if d.share < d.maxShare {
				size = min(size, (d.maxShare*partitionCount-d.quota)/(d.maxShare-d.share))
			}
		}
	}
	return size
}
