package broker

import (
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// adoptionTicks is the time that a new coordinator gives the owners in an adopted table to report.
	// After an outage, members reconnect within their longest retry delay.
	adoptionTicks = 15
	// maxMissedReports ends the membership of a live session, which a member that follows other coordinators may keep as a relay.
	maxMissedReports = 50
	// Rates are per second, and decay with a time constant of 1 s.
	rateDecay = 0.9
	// maxRoundTripCount covers the sessions of a member while its relays are replaced.
	maxRoundTripCount = 4 * tagstorev1.MaxRelayCount
)

// coordinator maintains the routing table of one group. A change of coordinator moves no item, because
// the members bring their table along. A standby gets the same reports, so it knows the members, the load
// and the snapshots when an owner is lost together with the coordinator.
type coordinator struct {
	broker *Broker
	// members is in the order of their first reports.
	members []*member
	// table is immutable, since frames share it.
	table *tagstorev1.RoutingTable
	// confirmedVersion is the latest version that a member is known to have.
	confirmedVersion uint64
	// remainingAdoptionTicks suspends changes of the table while one of its owners is not a member.
	remainingAdoptionTicks int
	// load is nil until the group has a command.
	load      *routeLoad
	relays    relayChooser
	snapshots snapshotStore
}

type member struct {
	session *Session
	// rank is the lowest number that no other member had when this one joined.
	rank                 uint32
	ownerCount           int
	isLeaving, isStandby bool
	appendAddress        string
	roundTrips           []*tagstorev1.RoundTrip
	missedReports        int
	hasReachedRelay      bool
	latency              latencyMonitor
	queue                queueMonitor
	stalls               stallMonitor
}

func (m *member) isFit() bool { return m.hasReachedRelay && !m.isLeaving && !m.isSlow() }

func (m *member) isSlow() bool { return m.latency.isSlow() || m.stalls.isDismissed }

func newCoordinator(b *Broker, seed string) *coordinator {
	return &coordinator{
		broker: b, table: &tagstorev1.RoutingTable{IsRouting: true},
		relays:    relayChooser{seed: seed, monitors: map[uint64]*latencyMonitor{}, delays: relayDelays{means: map[uint64]time.Duration{}}},
		snapshots: snapshotStore{gatewayBytes: &b.snapshotBytes},
	}
}

func validateReport(report *tagstorev1.MemberReport) error {
	snapshotBytes := 0
	for _, snapshot := range report.Snapshots {
		snapshotBytes += len(snapshot.Data)
	}
	for _, limit := range []struct {
		name        string
		size, bound int
	}{
		{"samples", len(report.Samples), tagstorev1.MaxRouteSampleCount}, {"round_trips", len(report.RoundTrips), maxRoundTripCount},
		{"append_address", len(report.AppendAddress), 4 * dcb.MaxNameBytes},
		{"snapshots", len(report.Snapshots), maxSnapshotCount}, {"snapshots.data", snapshotBytes, tagstorev1.MaxSnapshotBytes},
	} {
		if limit.size > limit.bound {
			return fmt.Errorf("report.%s has length %d; expected at most %d", limit.name, limit.size, limit.bound)
		}
	}
	return report.Table.Validate()
}

func (c *coordinator) handleReport(s *Session, report *tagstorev1.MemberReport) {
	wasActing := c.isActing()
	index := slices.IndexFunc(c.members, func(m *member) bool { return m.session == s })
	isNew := index < 0
	if isNew {
		index, c.members = len(c.members), append(c.members, &member{session: s, rank: c.findFreeRank()})
	}
	// A coordinator that was cut off has dismissed all owners meanwhile, in versions that reached nobody.
	version := report.Table.GetVersion()
	if version > c.table.Version || isNew && 0 < version && c.confirmedVersion <= version && c.confirmedVersion < c.table.Version {
		c.adoptTable(report.Table)
	} else if report.Table == nil {
		c.confirmedVersion = max(c.confirmedVersion, min(report.TableVersion, c.table.Version))
	}
	m := c.members[index]
	startsLeaving := report.IsLeaving && !m.isLeaving
	m.ownerCount, m.isLeaving, m.appendAddress = int(min(report.OwnerCount, tagstorev1.SlotCount)), report.IsLeaving, report.AppendAddress
	m.roundTrips, m.missedReports, m.isStandby = report.RoundTrips, 0, report.IsStandby
	m.queue.recordReport(report)
	m.stalls.recordReport(report)
	isNewCandidate := !m.hasReachedRelay && c.getBestRoundTrip(m) != unreachable
	m.hasReachedRelay = m.hasReachedRelay || isNewCandidate
	if len(report.Samples) > 0 {
		if c.load == nil {
			c.load = &routeLoad{commandWeight: 1}
		}
		c.load.recordSamples(m.rank, report, len(c.members) > 1)
	}
	if c.load != nil {
		c.load.links.waitRate += float64(report.LockSetWaitCount)
		c.load.links.coreCount += float64(report.BusyMicroseconds) / 1e6
	}
	c.relays.recordBytes(report.ForwardedBytes)
	for _, snapshot := range report.Snapshots {
		c.snapshots.addSnapshot(snapshot)
	}
	if !c.isActing() {
		return
	}
	if !wasActing || startsLeaving || len(c.table.Owners) == 0 || isNewCandidate && len(c.table.Owners) < m.ownerCount {
		c.updateTable(false)
	}
	if isNew || report.Table != nil || report.TableVersion != c.table.Version {
		c.sendTable(m)
	}
}

// isActing reports whether most members follow this coordinator.
func (c *coordinator) isActing() bool {
	followerCount := 0
	for _, m := range c.members {
		if !m.isStandby {
			followerCount++
		}
	}
	return 2*followerCount > len(c.members)
}

// adoptTable takes the addresses of the relays from the cluster map, never from a member.
func (c *coordinator) adoptTable(table *tagstorev1.RoutingTable) {
	adopted := &tagstorev1.RoutingTable{Version: max(table.Version, c.table.Version+1), Owners: table.Owners, Slots: table.Slots, IsRouting: table.IsRouting}
	for index, relay := range table.Relays {
		if gateway := c.broker.FindGateway(relay.Id); gateway != nil {
			if adopted.Relays = append(adopted.Relays, gateway); index < int(table.ActiveRelayCount) {
				adopted.ActiveRelayCount++
			}
		}
	}
	c.table, c.confirmedVersion, c.remainingAdoptionTicks = adopted, adopted.Version, adoptionTicks
}

func (c *coordinator) hasAllOwners() bool {
	return !slices.ContainsFunc(c.table.Owners, func(id uint64) bool {
		return !slices.ContainsFunc(c.members, func(m *member) bool { return m.session.memberID == id })
	})
}

func (c *coordinator) findFreeRank() uint32 {
	isUsed := make([]bool, len(c.members)+1)
	for _, m := range c.members {
		if int(m.rank) < len(isUsed) {
			isUsed[m.rank] = true
		}
	}
	return uint32(slices.Index(isUsed, false))
}

func (c *coordinator) removeSession(s *Session) {
	c.members = slices.DeleteFunc(c.members, func(m *member) bool { return m.session == s })
	if slices.Contains(c.table.Owners, s.memberID) {
		c.updateTable(false)
	}
}

func (c *coordinator) handleTick() {
	c.members = slices.DeleteFunc(c.members, func(m *member) bool {
		m.missedReports++
		return m.missedReports > maxMissedReports
	})
	c.monitorMembers()
	c.relays.handleTick(c.table.Relays, c.members)
	shouldMoveSlots := false
	if c.load != nil {
		dismissStalledMembers(c.members, c.load.links.coreCount)
		shouldMoveSlots = c.load.handleTick(c.table)
	}
	c.remainingAdoptionTicks = max(c.remainingAdoptionTicks-1, 0)
	if c.updateTable(shouldMoveSlots); c.isActing() {
		for _, m := range c.members {
			m.session.editFrame().MemberCount = uint32(len(c.members))
		}
	}
}

// monitorMembers compares each member's best round trip to a relay with the median of the group.
func (c *coordinator) monitorMembers() {
	roundTrips := make([]int64, len(c.members))
	for i, m := range c.members {
		roundTrips[i] = c.getBestRoundTrip(m)
	}
	baseline := getLowerMedian(slices.Clone(roundTrips))
	for i, m := range c.members {
		slowTicks := slowMemberTicks
		if !m.hasReachedRelay {
			// After an outage, a member may reach the coordinator well before a relay.
			slowTicks += adoptionTicks
		}
		m.latency.recordRoundTrip(roundTrips[i], baseline, slowTicks)
		m.queue.handleTick()
	}
}

func (c *coordinator) getBestRoundTrip(m *member) int64 {
	best := int64(unreachable)
	for _, relay := range c.table.Relays {
		latest, _ := m.getRoundTrip(relay.Id)
		best = min(best, latest)
	}
	return best
}

// getRoundTrip returns the latest round trip, and the one that includes the gateway's pauses.
func (m *member) getRoundTrip(gatewayID uint64) (latest, expected int64) {
	for _, roundTrip := range m.roundTrips {
		if roundTrip.GatewayId == gatewayID {
			return max(roundTrip.Nanoseconds, 0), max(roundTrip.ExpectedNanoseconds, 0)
		}
	}
	return unreachable, unreachable
}

// chooseOwners keeps the current owners that are fit, and adds the newest other members,
// which are the last that a rolling restart replaces. Unfit members serve only if no other can.
func (c *coordinator) chooseOwners(current []uint64) []uint64 {
	var fit, unfit []uint64
	ownerCount := 1
	for _, m := range slices.Backward(c.members) {
		ownerCount = max(ownerCount, m.ownerCount)
		switch id := m.session.memberID; {
		case m.isLeaving:
		case !m.isSlow() && (m.hasReachedRelay || slices.Contains(current, id)):
			fit = append(fit, id)
		default:
			unfit = append(unfit, id)
		}
	}
	if len(fit) == 0 {
		fit = unfit
	}
	owners := slices.DeleteFunc(slices.Clone(current), func(id uint64) bool { return !slices.Contains(fit, id) })
	for _, id := range fit {
		if len(owners) < ownerCount && !slices.Contains(owners, id) {
			owners = append(owners, id)
		}
	}
	return owners[:min(len(owners), ownerCount)]
}

// updateTable publishes a new version if anything has to change.
func (c *coordinator) updateTable(shouldMoveSlots bool) {
	if c.remainingAdoptionTicks > 0 && c.hasAllOwners() {
		c.remainingAdoptionTicks = 0
	}
	if c.remainingAdoptionTicks > 0 || !c.isActing() {
		return
	}
	current := &tagstorev1.RoutingTable{Owners: slices.Clone(c.table.Owners), Slots: c.table.Slots}
	replaceStalledOwners(c.members, current.Owners, c.load.sumOwnerRates(c.table))
	next := &tagstorev1.RoutingTable{Version: c.table.Version + 1, Owners: c.chooseOwners(current.Owners), Slots: c.table.Slots, IsRouting: c.table.IsRouting}
	if c.load != nil {
		next.IsRouting = c.load.sharing.shouldRoute(c.table.IsRouting)
	}
	if !slices.Equal(next.Owners, current.Owners) || shouldMoveSlots {
		next.Slots = assignSlots(current, next.Owners, c.load)
	}
	rates := c.load.sumOwnerRates(next)
	if !slices.Equal(next.Slots, c.table.Slots) {
		// An owner may keep up with its new slots, and moving a hot item cuts its chain several times.
		for _, m := range c.members {
			m.queue.saturatedTicks = 0
		}
	}
	replaceOverloadedOwner(c.members, next.Owners, rates)
	next.Relays, next.ActiveRelayCount = c.relays.chooseRelays(c.broker.gateways, c.table, c.sumAppendRates(next, rates), len(next.Owners))
	if !slices.Equal(next.Owners, c.table.Owners) || !slices.Equal(next.Slots, c.table.Slots) || next.IsRouting != c.table.IsRouting ||
		next.ActiveRelayCount != c.table.ActiveRelayCount || !slices.EqualFunc(next.Relays, c.table.Relays, isSameGateway) {
		c.publishTable(next)
	}
}

func isSameGateway(a, b *tagstorev1.GatewayAddress) bool {
	return a.Id == b.Id && a.Address == b.Address
}

// sumAppendRates returns, by gateway address, the commands per second of the owners that append there.
func (c *coordinator) sumAppendRates(table *tagstorev1.RoutingTable, ownerRates []float64) map[string]float64 {
	rates := map[string]float64{}
	for _, m := range c.members {
		if owner := slices.Index(table.Owners, m.session.memberID); owner >= 0 {
			rates[m.appendAddress] += max(ownerRates[owner], minOwnerRate)
		}
	}
	return rates
}

func (c *coordinator) publishTable(table *tagstorev1.RoutingTable) {
	previous := c.table
	c.table = table
	for _, m := range c.members {
		c.sendTable(m)
		frame, id := m.session.editFrame(), m.session.memberID
		frame.Snapshots = c.snapshots.selectSnapshots(frame.Snapshots, func(key uint64) bool {
			return findOwner(table, key) == id && findOwner(previous, key) != id
		})
	}
}

func (c *coordinator) sendTable(m *member) {
	frame := m.session.editFrame()
	frame.Table, frame.MemberCount = c.table, uint32(len(c.members))
}

// findOwner returns a member ID, or 0 if table has no owners.
func findOwner(table *tagstorev1.RoutingTable, key uint64) uint64 {
	if len(table.Slots) == 0 {
		return 0
	}
	return table.Owners[table.Slots[key%tagstorev1.SlotCount]]
}
