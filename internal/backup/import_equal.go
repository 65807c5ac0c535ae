package backup

import (
	"context"
	"crypto/sha256"
	"strconv"
	"strings"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// storedEvents is what the store has, through position, of the lines whose key is missing or derived.
// It takes a read of the whole store, since any index of their data would outlast an erasure.
type storedEvents struct {
	position uint64
	// counts has an entry for the event of each such line, and one for its erased form.
	// It counts the events with derived keys, and with SkipEqualEvents those of clients too.
	counts map[[16]byte]uint64
	// fileKeys holds the keys that the lines state. A stored append with one of them belongs to its own line.
	fileKeys fileKeys
	// fileNames lists the imported files of the same shape, as their keys name them.
	fileNames []string
	// erasedByFile marks, for each of them, the indexes of the erased lines.
	erasedByFile map[string]map[int]bool
}

func digestEvent(event *tagstorev1.Event) [16]byte {
	digest := sha256.Sum256(protocol.EncodeRecord("", []dcb.Event{event.ToDCB()}))
	return [16]byte(digest[:])
}

// digestShape is digestEvent after an erasure.
func digestShape(event *tagstorev1.Event) [16]byte {
	return digestEvent(&tagstorev1.Event{Type: event.Type, Tags: event.Tags, Quantity: event.Quantity, Erased: true})
}

func (e *storedEvents) addLine(parsed parsedAppend) {
	e.counts[digestEvent(parsed.Events[0])], e.counts[digestShape(parsed.Events[0])] = 0, 0
}

// countThrough extends the counts to head, so a second call reads only the new events.
func (e *storedEvents) countThrough(ctx context.Context, store *Store, head uint64, f *importFile) error {
	if len(e.counts) == 0 {
		return nil
	}
	shapePrefix := f.formatShapePrefix()
	return store.readAppends(ctx, e.position, head, func(page []*storedAppend) error {
		for _, stored := range page {
			e.position = stored.GetLastPosition()
			if strings.HasPrefix(stored.IdempotencyKey, shapePrefix) {
				e.addFile(stored)
			}
			if comparedKeyPattern.MatchString(stored.IdempotencyKey) || f.options.EqualEvents == SkipEqualEvents {
				e.countAppend(stored)
			}
		}
		return nil
	})
}

func (e *storedEvents) addFile(stored *storedAppend) {
	separator := strings.LastIndexByte(stored.IdempotencyKey, ':')
	name := stored.IdempotencyKey[:separator]
	if e.erasedByFile[name] == nil {
		e.fileNames, e.erasedByFile[name] = append(e.fileNames, name), map[int]bool{}
	}
	if number, err := strconv.Atoi(stored.IdempotencyKey[separator+1:]); err == nil && stored.Events[0].Erased {
		e.erasedByFile[name][number-1] = true
	}
}

func (e *storedEvents) countAppend(stored *storedAppend) {
	if _, isInFile := e.fileKeys[digestKey(stored.IdempotencyKey)]; isInFile {
		return
	}
	for _, event := range stored.Events {
		digest := digestEvent(event)
		if count, exists := e.counts[digest]; exists {
			e.counts[digest] = count + 1
		}
	}
}

// matchEqualEvent reports whether the store has an event that equals parsed, and that no earlier line has matched.
// Otherwise isAmbiguous is set if such an event may have been erased.
func (p *importPlanner) matchEqualEvent(parsed parsedAppend) (isMatched, isAmbiguous bool) {
	if len(p.unmatchedCounts) == 0 {
		return false, false
	}
	if digest := digestEvent(parsed.Events[0]); p.unmatchedCounts[digest] > 0 {
		p.unmatchedCounts[digest]--
		return true, false
	}
	return false, p.file.storedEvents.counts[digestShape(parsed.Events[0])] > 0
}
