package backup

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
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
	// importedCount counts the appends with derived keys.
	importedCount uint64
	// counts has an entry for the event of each such line, and one for its erased form.
	// It counts the events with derived keys, and with SkipEqualEvents those of clients too.
	counts map[[16]byte]uint64
	// fileKeys holds the keys that the lines state. A stored append with one of them belongs to its own line.
	fileKeys fileKeys
	// fileNames lists the imported files of the same shape, as their keys name them.
	fileNames []string
	// linesByFile has the name of each imported file that may be this one, also under the keys of earlier releases.
	linesByFile map[string]storedLines
}

// storedLines has the appends of one imported file by their index. It omits those that are zero.
type storedLines map[int]storedLine

// storedLine is what a key lookup does not compare.
type storedLine struct {
	receiptDigest [16]byte
	// erasedIndexes lists the erased events. With any, the receipt is unknown.
	erasedIndexes []int
}

func digestReceipt(stored *storedAppend) [16]byte {
	if stored.CommandHash == 0 && len(stored.Result) == 0 {
		return [16]byte{}
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %s", stored.CommandHash, stored.Result))
	return [16]byte(digest[:])
}

// hasOtherReceipt requires that the store has the key of parsed. It is false if l is nil.
func (l storedLines) hasOtherReceipt(parsed parsedAppend) bool {
	stored := l[parsed.index]
	return l != nil && len(stored.erasedIndexes) == 0 && stored.receiptDigest != digestReceipt(parsed.storedAppend)
}

// isIntact requires that the store has the key of parsed. It reports whether none of its events is erased, and is false if l is nil.
func (l storedLines) isIntact(parsed parsedAppend) bool {
	return l != nil && len(l[parsed.index].erasedIndexes) == 0
}

// lacksDataOf reports whether parsed has an event that is erased only in the store.
func (l storedLines) lacksDataOf(parsed parsedAppend) bool {
	return slices.ContainsFunc(l[parsed.index].erasedIndexes, func(index int) bool { return !parsed.Events[index].Erased })
}

func digestEvent(event *tagstorev1.Event) [16]byte {
	digest := sha256.Sum256(protocol.EncodeRecord("", []dcb.Event{omitEventIndex(event).ToDCB()}))
	return [16]byte(digest[:])
}

// digestShape is digestEvent after an erasure.
func digestShape(event *tagstorev1.Event) [16]byte {
	return digestEvent(&tagstorev1.Event{Type: event.Type, Tags: event.Tags, Quantity: event.Quantity, Erased: true})
}

func (e *storedEvents) addLine(parsed parsedAppend) {
	for _, event := range parsed.Events {
		e.counts[digestEvent(event)], e.counts[digestShape(event)] = 0, 0
	}
}

// countThrough extends the counts to head, so a second call reads only the new events.
func (e *storedEvents) countThrough(ctx context.Context, store *Store, head uint64, f *importFile) error {
	if len(e.counts) == 0 {
		return nil
	}
	shapePrefix, releasedPrefix := f.formatShapePrefix(), f.formatFourthReleaseName()+":"
	return store.readAppends(ctx, e.position, head, func(page []*storedAppend) error {
		for _, stored := range page {
			e.position = stored.GetLastPosition()
			if hasShape := strings.HasPrefix(stored.IdempotencyKey, shapePrefix); hasShape || strings.HasPrefix(stored.IdempotencyKey, releasedPrefix) {
				e.addStoredLine(stored, hasShape)
			}
			isImported := comparedKeyPattern.MatchString(stored.IdempotencyKey)
			if isImported {
				e.importedCount++
			}
			if isImported || f.options.EqualEvents == SkipEqualEvents {
				e.countAppend(stored)
			}
		}
		return nil
	})
}

func (e *storedEvents) addStoredLine(stored *storedAppend, hasShape bool) {
	separator := strings.LastIndexByte(stored.IdempotencyKey, ':')
	name := stored.IdempotencyKey[:separator]
	if e.linesByFile[name] == nil {
		name = strings.Clone(name)
		if e.linesByFile[name] = (storedLines{}); hasShape {
			e.fileNames = append(e.fileNames, name)
		}
	}
	line := storedLine{receiptDigest: digestReceipt(stored)}
	for index, event := range stored.Events {
		if event.Erased {
			line.erasedIndexes = append(line.erasedIndexes, index)
		}
	}
	if number, err := strconv.Atoi(stored.IdempotencyKey[separator+1:]); err == nil && (line.receiptDigest != [16]byte{} || len(line.erasedIndexes) > 0) {
		e.linesByFile[name][number-1] = line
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

// matchEqualEvents counts the events of parsed for which the store has an equal one that no earlier line has matched.
// isAmbiguous is set if the store may have erased the equal event of another.
func (p *importPlanner) matchEqualEvents(parsed parsedAppend) (matchedCount int, isAmbiguous bool) {
	if len(p.unmatchedCounts) == 0 {
		return 0, false
	}
	for _, event := range parsed.Events {
		if digest := digestEvent(event); p.unmatchedCounts[digest] > 0 {
			p.unmatchedCounts[digest]--
			matchedCount++
		} else if shape := digestShape(event); p.file.storedEvents.counts[shape] > p.ownErasedCounts[shape] {
			isAmbiguous = true
		}
	}
	return matchedCount, isAmbiguous
}

// countOwnErasures requires that the store has the events of parsed under its key.
func (p *importPlanner) countOwnErasures(parsed parsedAppend) {
	if parsed.hasDerivedKey && comparedKeyPattern.MatchString(parsed.IdempotencyKey) {
		for _, index := range p.keyScheme.lines[parsed.index].erasedIndexes {
			p.ownErasedCounts[digestShape(parsed.Events[index])]++
		}
	}
}
