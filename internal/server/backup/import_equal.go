package backup

import (
	"context"
	"crypto/sha256"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// equalEvents counts, for SkipEqualEvents, the stored events that equal a line without a key.
// Content keys cannot tell, since an event of a client or of AppendEqualEvents has none.
type equalEvents struct {
	// counts has an entry for the event of each such line. It covers the store through position.
	counts   map[[16]byte]uint64
	position uint64
	// fileKeys holds the keys of the other lines. A stored append with one of them belongs to its own line.
	fileKeys fileKeys
}

func digestEvent(event *tagstorev1.Event) [16]byte {
	digest := sha256.Sum256(protocol.EncodeRecord("", []dcb.Event{event.ToDCB()}))
	return [16]byte(digest[:])
}

// countStoredEvents extends the counts to head, so a second call reads only the new events.
func (e *equalEvents) countStoredEvents(ctx context.Context, store *Store, head uint64) error {
	if len(e.counts) == 0 {
		return nil
	}
	return store.readAppends(ctx, e.position, head, func(page []*storedAppend) error {
		for _, stored := range page {
			e.position = stored.GetLastPosition()
			if _, isInFile := e.fileKeys[digestKey(stored.IdempotencyKey)]; isInFile {
				continue
			}
			for _, event := range stored.Events {
				digest := digestEvent(event)
				if count, exists := e.counts[digest]; exists {
					e.counts[digest] = count + 1
				}
			}
		}
		return nil
	})
}

// matchEqualEvent reports whether the store has an event that equals parsed, which had no key, and that no earlier line has matched.
func (p *importPlanner) matchEqualEvent(parsed parsedAppend) bool {
	digest := digestEvent(parsed.Events[0])
	if p.unmatchedCounts[digest] == 0 {
		return false
	}
	p.unmatchedCounts[digest]--
	return true
}
