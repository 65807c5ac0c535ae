package worker

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// This file keeps the search for a worker independent of the size of the cluster. The name of a decider selects a few
// gateways as its directories. Gateways with such a worker announce that to them, and a search starts there.

const (
	// directoryCount is high enough for some to outlast the loss of a zone.
	directoryCount = 8
	// workerGatewayHeader has gateway IDs: the sender's in an announcement, and the announced ones in the answer to a search.
	workerGatewayHeader  = "Tagstore-Worker-Gateway"
	announcementInterval = time.Second
	announcementLifetime = 5 * announcementInterval
	// maxAnnouncementCount bounds the announcements that a directory keeps for one token.
	maxAnnouncementCount = 4096
)

// chooseDirectories returns the addresses of the directories of decider, by rendezvous hashing.
func chooseDirectories(gateways map[string]string, decider string) (addresses []string) {
	type rankedGateway struct {
		rank    uint64
		address string
	}
	ranked, seed := make([]rankedGateway, 0, len(gateways)), xxhash.Sum64String(decider)
	var digest xxhash.Digest
	for id, address := range gateways {
		digest.ResetWithSeed(seed)
		_, _ = digest.WriteString(id) // WriteString never fails.
		ranked = append(ranked, rankedGateway{digest.Sum64(), address})
	}
	slices.SortFunc(ranked, func(a, b rankedGateway) int { return cmp.Compare(a.rank, b.rank) })
	for _, gateway := range ranked[:min(len(ranked), directoryCount)] {
		addresses = append(addresses, gateway.address)
	}
	return addresses
}

type announcement struct {
	deciderHash uint64
	gatewayID   string
}

// directory holds the announcements that this node has received. The zero value is empty.
type directory struct {
	mutex sync.Mutex
	// expiryTimes is by caller identity.
	expiryTimes map[string]map[announcement]time.Time
}

func (d *directory) recordAnnouncement(key deciderKey, gatewayID string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.expiryTimes == nil {
		d.expiryTimes = map[string]map[announcement]time.Time{}
	}
	times, now := d.expiryTimes[key.callerIdentity], time.Now()
	if times == nil {
		times = map[announcement]time.Time{}
		d.expiryTimes[key.callerIdentity] = times
	}
	maps.DeleteFunc(times, func(_ announcement, expiryTime time.Time) bool { return now.After(expiryTime) })
	if entry := (announcement{xxhash.Sum64String(key.decider), gatewayID}); len(times) < maxAnnouncementCount || !times[entry].IsZero() {
		times[entry] = now.Add(announcementLifetime)
	}
}

func (d *directory) listGatewayIDs(key deciderKey) (ids []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	deciderHash, now := xxhash.Sum64String(key.decider), time.Now()
	for entry, expiryTime := range d.expiryTimes[key.callerIdentity] {
		if entry.deciderHash == deciderHash && now.Before(expiryTime) {
			ids = append(ids, entry.gatewayID)
		}
	}
	return ids
}

// announceWorker returns once a directory knows of the worker that registration has started, and repeats that until ctx ends.
func (p *peers) announceWorker(ctx context.Context, registration *http.Request, decider string) {
	header := copyCredentials(registration)
	header.Set(workerGatewayHeader, p.config.GatewayID)
	sendAnnouncements := func() {
		// In a smaller cluster every gateway is a directory, and answers for its own workers.
		if gateways := p.config.GetGateways(); len(gateways) > directoryCount {
			answers := make(chan probeAnswer, directoryCount)
			for _, address := range chooseDirectories(gateways, decider) {
				go func() { answers <- p.probeGateway(ctx, address, decider, header) }()
			}
			for range directoryCount {
				if (<-answers).isAccepted {
					return
				}
			}
		}
	}
	sendAnnouncements()
	go func() {
		for ticks := time.Tick(announcementInterval); ; {
			select {
			case <-ticks:
				sendAnnouncements()
			case <-ctx.Done():
				return
			}
		}
	}()
}
