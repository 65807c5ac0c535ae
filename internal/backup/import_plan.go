package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/wildgate/tagstore/client/projection"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const takenPositionFormat = "position %d holds another event"

var errEqualEvent = errors.New("an import of another file has added an equal event, and neither line had an idempotencyKey; " +
	"pass --equal-events " + SkipEqualEvents + " if such lines are the same events, or --equal-events " + AppendEqualEvents + " if they are new ones")

var errAmbiguousErasure = errors.New("the store has an erased event with the same type, tags and quantity, which this line may repeat; " +
	"remove the line if it does, and otherwise give it an idempotencyKey")

// errOtherFile means that a key scheme belongs to a file with the same shape and other data.
var errOtherFile = errors.New("another import has taken the derived keys; repeat this import")

// importPlan is the result of checking a file against a store.
type importPlan struct {
	file      *importFile
	keyScheme keyScheme
	// position is the head of the state for which the plan was made.
	position        uint64
	isDuringRestore bool
	// isNew marks, by index, the appends that the store lacks. Sending the others
	// would be slow: each duplicate fails the rest of its stream's chain.
	isNew []bool
	// isQualified marks the new appends whose content key is replaced.
	isQualified   []bool
	newEventCount uint64
	// isShifted is set once the store may differ from the file's source, at or before the position of a line.
	isShifted bool
	// histories is the result of listHistories.
	histories dcb.Histories
}

// listHistories returns the histories that the store continues after the import. state is the one before.
func (p *importPlan) listHistories(state *tagstorev1.RestoreState) dcb.Histories {
	history := &p.file.history
	histories := history.listHistories()
	switch {
	case p.isShifted:
		return nil
	case !p.file.options.KeepsPositions:
		// The events get new timestamps and may be edited, so the store continues no history. Its bare positions are as ambiguous as the source's.
		if histories.Remove(history.current.ClusterID).AcceptsBarePositions() {
			return nil
		}
		return unknownHistories
	case p.file.eventCount == 0 && state.Head == 0:
		return unknownHistories // An export without events names no source.
	}
	if (history.isJoined || history.checkStore(state) != nil) && len(histories) > 0 {
		return unknownHistories
	}
	return histories
}

// visitAppends passes each append to visit, with a key.
func (p *importPlan) visitAppends(visit func(parsedAppend) error) error {
	assignKey := p.keyScheme.newAssigner()
	return p.file.parseInput(func(parsed parsedAppend) error {
		if parsed.hasDerivedKey = parsed.IdempotencyKey == ""; parsed.hasDerivedKey {
			assignKey(parsed)
		}
		if err := p.file.targets.correctTombstones(parsed); err != nil {
			return err
		}
		return visit(parsed)
	})
}

func (p *importPlan) visitNewAppends(visit func(parsedAppend) error) error {
	return p.visitAppends(func(parsed parsedAppend) error {
		if !p.isNew[parsed.index] {
			return nil
		}
		if p.isQualified[parsed.index] {
			parsed.IdempotencyKey = parsed.getAlternateKey()
		}
		return visit(parsed)
	})
}

// importPlanner checks the appends of a file in order, one batch at a time.
type importPlanner struct {
	importPlan
	store *Store
	head  uint64
	// unmatchedCounts starts as a copy of storedEvents.counts.
	unmatchedCounts map[[16]byte]uint64
	// ownErasedCounts counts, by digestShape, the erased events that the store has under the keys of earlier lines. No other line repeats those.
	ownErasedCounts map[[16]byte]uint64
	// ambiguity refuses the file, unless a later line shows that the key scheme is another file's.
	ambiguity error
}

// planImport fails with a lineError unless a store in state can take every line. It also works during a restore.
func (s *Store) planImport(ctx context.Context, file *importFile, state *tagstorev1.RestoreState) (plan *importPlan, err error) {
	if file.options.KeepsPositions {
		if err := file.targets.readStoredAppends(ctx, s, min(state.Head, file.firstPosition-1)); err != nil {
			return nil, err
		}
	}
	schemes, err := s.listKeySchemes(ctx, file, state)
	for _, scheme := range schemes {
		if plan, err = s.planWithKeys(ctx, file, state, scheme); !errors.Is(err, errOtherFile) {
			break
		}
	}
	return plan, err
}

func (s *Store) planWithKeys(ctx context.Context, file *importFile, state *tagstorev1.RestoreState, scheme keyScheme) (plan *importPlan, err error) {
	count, head := len(file.isRepetition), state.Head
	p := &importPlanner{importPlan: importPlan{file: file, keyScheme: scheme, isNew: make([]bool, count), isQualified: make([]bool, count)}, store: s, head: head}
	p.position, p.isDuringRestore = head, state.SourceId != 0 && !file.options.IsOnline
	p.isShifted = !file.options.KeepsPositions && file.firstPosition != 1
	if head > 0 {
		p.unmatchedCounts, p.ownErasedCounts = maps.Clone(file.storedEvents.counts), map[[16]byte]uint64{}
	}
	var open batch
	var pending []parsedAppend
	var eventCount uint64
	err = p.visitAppends(func(parsed parsedAppend) (err error) {
		if err := checkOrdinaryEvents(parsed.storedAppend, state.ClusterVersion); err != nil {
			return refuseLine(parsed, "%w", err)
		}
		eventCount += uint64(len(parsed.Events))
		if s.reportProgress(eventCount, 0); file.isRepetition[parsed.index] {
			return nil
		}
		size := parsed.SizeVT()
		if !open.hasCapacity(size) {
			err = p.checkBatch(ctx, pending, open.appends)
			open, pending = batch{}, pending[:0]
		}
		open.appends, open.byteCount, pending = append(open.appends, parsed.storedAppend), open.byteCount+size, append(pending, parsed)
		return err
	})
	if err == nil && len(pending) > 0 {
		err = p.checkBatch(ctx, pending, open.appends)
	}
	if err == nil && file.options.KeepsPositions && !file.options.AllowsPartial && p.newEventCount > 0 {
		if err = file.history.checkStore(state); err != nil {
			err = &lineError{1, err}
		}
	}
	p.histories = p.listHistories(state)
	return &p.importPlan, cmp.Or(err, p.ambiguity)
}

// checkBatch takes the same appends in two forms.
func (p *importPlanner) checkBatch(ctx context.Context, lines []parsedAppend, appends []*storedAppend) (err error) {
	checkKeyUse := p.checkMovableAppend
	if p.file.options.KeepsPositions {
		storedCount, err := p.checkPositions(ctx, lines)
		if err != nil {
			return err
		}
		lines, appends, checkKeyUse = lines[storedCount:], appends[storedCount:], p.checkPinnedAppend
	}
	uses := slices.Repeat([]*tagstorev1.KeyUse{{}}, len(lines))
	if p.head > 0 {
		if uses, err = p.store.findOwnUses(ctx, lines, appends); err != nil {
			return err
		}
	}
	for index, parsed := range lines {
		if err := p.compareErasedLine(ctx, parsed, uses[index]); err != nil {
			return err
		}
		if err := checkKeyUse(parsed, uses[index]); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// compareErasedLine corrects use for a line that lacks erased data, or whose tombstone may have another index in the store.
// The store has compared it with a digest of the original events.
func (p *importPlanner) compareErasedLine(ctx context.Context, parsed parsedAppend, use *tagstorev1.KeyUse) error {
	if use.Position == 0 || use.HasSameEvents || !hasTombstone(parsed.storedAppend) && (parsed.hasDerivedKey || !hasErasedEvent(parsed.storedAppend)) {
		return nil
	}
	stored, err := p.store.readAppendAt(ctx, use.Position)
	if err != nil {
		return err
	}
	fromLine, stored := alignErasures(parsed.storedAppend, stored)
	use.HasSameEvents = slices.EqualFunc(fromLine.Events, stored.Events, func(a, b *tagstorev1.Event) bool { return digestEvent(a) == digestEvent(b) })
	return nil
}

func (p *importPlanner) addNewAppend(parsed parsedAppend) {
	p.isNew[parsed.index] = true
	p.newEventCount += uint64(len(parsed.Events))
}

// checkMovableAppend checks an append to which the store assigns the position.
func (p *importPlanner) checkMovableAppend(parsed parsedAppend, use *tagstorev1.KeyUse) error {
	// During a restore, only another run of this import writes.
	if parsed.hasDerivedKey && use.Position > p.position && !p.isDuringRestore {
		return errOutdatedPlan
	}
	action, hasContentKey := p.file.options.EqualEvents, parsed.hasContentKey()
	// An erasure removes the command hash that names the file. Only an export with AppendEqualEvents may then add the data again.
	isErased := use.CommandHash == 0 && (parsed.hasDerivedKey || action != AppendEqualEvents)
	isOfOtherFile := hasContentKey && use.HasSameEvents && use.CommandHash != parsed.CommandHash && !isErased
	matchedCount, isAmbiguous := 0, false
	if action != AppendEqualEvents && (parsed.hasDerivedKey || use.Position == 0 && comparedKeyPattern.MatchString(parsed.IdempotencyKey)) {
		matchedCount, isAmbiguous = p.matchEqualEvents(parsed)
	}
	isMatched := matchedCount > 0
	// If the counts include the event with this key, an earlier line has matched it.
	isDistinct := action == AppendEqualEvents || action == SkipEqualEvents && parsed.hasDerivedKey && !isMatched && use.Position <= p.file.storedEvents.position
	switch {
	case use.Position == 0 && matchedCount == len(parsed.Events) && action == SkipEqualEvents:
		p.isShifted = true
		return nil
	case (use.Position == 0 || isOfOtherFile) && parsed.hasDerivedKey && p.keyScheme.isReadOnly:
		return errOtherFile
	case use.Position == 0 && isMatched && action == SkipEqualEvents:
		return refuseLine(parsed, "the store has equal events for only %d of the %d lines of this append, which is skipped or added as a whole; "+
			"remove eventIndex and eventCount to compare each line by itself, or give the append an idempotencyKey to add it", matchedCount, len(parsed.Events))
	case use.Position == 0 && isMatched:
		return refuseLine(parsed, "%w", errEqualEvent)
	case use.Position == 0 && isAmbiguous:
		return refuseLine(parsed, "%w", errAmbiguousErasure)
	case use.Position == 0 || isOfOtherFile && isDistinct:
		// Beside an online import, another one may take the key at any time.
		p.isQualified[parsed.index] = isOfOtherFile || hasContentKey && action == AppendEqualEvents && p.file.options.IsOnline
		p.isShifted = p.isShifted || p.file.options.IsOnline || parsed.linePosition != p.head+p.newEventCount+1
		p.addNewAppend(parsed)
		if p.isShifted && slices.ContainsFunc(parsed.Events, func(event *tagstorev1.Event) bool { return event.Type == projection.CheckpointType }) {
			return refuseLine(parsed, "the append has a projection's checkpoint, which names positions that this import would not keep; "+
				"import the whole export into an empty cluster without --online, or remove every append with a checkpoint so that the projection derives its events again")
		}
		if p.isShifted && hasTombstone(parsed.storedAppend) {
			return refuseLine(parsed, "the append has a tombstone, which names a position that this import would not keep; "+
				"import the whole export into an empty cluster without --online, or export again and remove every line of the type %s", dcb.ErasureType)
		}
		return nil
	case parsed.hasDerivedKey && (!use.HasSameEvents || use.Position <= p.file.storedEvents.position && p.keyScheme.lines.hasOtherReceipt(parsed)):
		return refuseLine(parsed, "%w", errOtherFile)
	case action == SkipEqualEvents && parsed.hasDerivedKey && matchedCount < len(parsed.Events) && use.Position <= p.file.storedEvents.position && p.keyScheme.lines.isIntact(parsed):
		// An earlier line has matched the event under this key, so the file that stored it lacked that line.
		return refuseLine(parsed, "%w", errOtherFile)
	case !use.HasSameEvents:
		return refuseLine(parsed, "%w", dcb.Errorf(dcb.CodeIdempotencyKeyReused, "the store has idempotencyKey %q for other events, at position %d", parsed.IdempotencyKey, use.Position))
	case isOfOtherFile && action != SkipEqualEvents:
		return refuseLine(parsed, "%w", errEqualEvent)
	case p.keyScheme.isCopied && parsed.hasDerivedKey && p.keyScheme.lines.lacksDataOf(parsed) && p.ambiguity == nil:
		p.ambiguity = refuseLine(parsed, "%w", errAmbiguousErasure)
	}
	p.countOwnErasures(parsed)
	p.isShifted = p.isShifted || parsed.linePosition != use.Position
	// An earlier run may still commit appends after head was read. The next new append follows them.
	p.head = max(p.head, use.Position+uint64(len(parsed.Events))-1)
	return nil
}

// checkPinnedAppend checks an append whose own position is beyond the head. Its key may be in an earlier
// line, which the file's validation has accepted, or in an earlier part of the exported history.
func (p *importPlanner) checkPinnedAppend(parsed parsedAppend, use *tagstorev1.KeyUse) error {
	p.addNewAppend(parsed)
	if use.Position == 0 || use.Position >= p.file.firstPosition || use.HasSameEvents && parsed.isExported {
		return nil
	}
	return refuseLine(parsed, "the store has idempotencyKey %q at position %d; expected position %d", parsed.IdempotencyKey, use.Position, parsed.Position)
}

// checkPositions verifies that lines continue the store, and returns how many of them it already holds.
func (p *importPlanner) checkPositions(ctx context.Context, lines []parsedAppend) (storedCount int, err error) {
	if first := lines[0]; first.index == 0 && first.Position > p.head {
		return 0, p.checkPredecessor(ctx, first)
	}
	for through := min(p.head, lines[len(lines)-1].Position); storedCount < len(lines) && lines[storedCount].Position <= through; {
		page, err := p.store.readPage(ctx, lines[storedCount].Position-1, through)
		if err != nil {
			return 0, err
		}
		for index := 0; storedCount < len(lines) && lines[storedCount].Position <= page.Covered; index, storedCount = index+1, storedCount+1 {
			if parsed := lines[storedCount]; index == len(page.Appends) || !isStoredAs(parsed, page.Appends[index]) {
				return 0, refuseLine(parsed, takenPositionFormat, parsed.Position)
			}
		}
	}
	return storedCount, nil
}

// isStoredAs ignores a derived key, what an erasure has removed, the index in a tombstone, and the order of tags.
func isStoredAs(parsed parsedAppend, stored *storedAppend) bool {
	encodeAppend := func(encoded *storedAppend) []byte {
		request := encoded.ToDCB()
		for index, event := range encoded.Events {
			request.Events[index].Data = omitEventIndex(event).Data
		}
		if parsed.hasDerivedKey {
			request.IdempotencyKey = ""
		}
		return protocol.EncodeRecordWithReceipt(request.IdempotencyKey, request.Events, request.Receipt)
	}
	fromLine, stored := alignErasures(parsed.storedAppend, stored)
	return parsed.Position == stored.Position && parsed.TimestampUnixMicros == stored.TimestampUnixMicros &&
		bytes.Equal(encodeAppend(fromLine), encodeAppend(stored))
}

// checkPredecessor verifies that the store ends just before first, with a timestamp that is not later.
func (p *importPlanner) checkPredecessor(ctx context.Context, first parsedAppend) error {
	if first.Position > p.head+1 {
		return refuseLine(first, "the file starts at position %d, but the store ends at position %d", first.Position, p.head)
	}
	last, err := p.store.readAppendAt(ctx, p.head)
	if last.GetTimestampUnixMicros() > first.TimestampUnixMicros {
		return refuseLine(first, "the timestamp precedes that of the store's event at position %d", p.head)
	}
	return err
}
