package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// maxLineBytes exceeds the JSON form of the largest valid event.
	maxLineBytes = 4 << 20
	// maxClockSkew bounds how far in the future a timestamp may be in a file that is no export.
	// Timestamps never decrease, so later appends would inherit it. Those of an export's source have already done so.
	maxClockSkew = time.Hour
	// maxYear is the last one that RFC 3339 can state, and so an export.
	maxYear = 9999
)

// eventLine is one line of a JSON Lines file. Without EventCount, consecutive
// lines with the same key form one append.
type eventLine struct {
	Position       uint64 `json:"position"`
	Timestamp      string `json:"timestamp"`
	IdempotencyKey string `json:"idempotencyKey"`
	// EventIndex and EventCount locate the event in its append, so that an import
	// detects a missing line. Earlier versions exported neither.
	EventIndex uint64 `json:"eventIndex"`
	EventCount uint64 `json:"eventCount"`
	// Export is zero in a line that another program or an earlier version wrote.
	Export exportRange `json:"export"`
	// NextPosition is that of the next line, in all but the last line of `tagstore read`.
	NextPosition uint64 `json:"nextPosition,omitzero"`
	// HistoryID, in the output of `tagstore read`, names a history that has this event and all earlier ones.
	HistoryID string `json:"historyId,omitzero"`
	// NextHistoryID is that of the next line, if the same output of `tagstore read` continues with another one.
	NextHistoryID string `json:"nextHistoryId,omitzero"`
	// IsLast states the end of a file that is no export.
	IsLast bool `json:"isLast,omitzero"`
	// Receipt is set only in the first line of an append.
	jsonapi.Receipt
	jsonapi.Event
}

// hasExportFields reports whether l has the fields that every release has exported. The output of `tagstore read` has no keys.
func (l *eventLine) hasExportFields() bool {
	return l.Position != 0 && l.Timestamp != "" && (l.IdempotencyKey != "" || l.EventCount != 0)
}

// appendLines appends one line per event of stored to buffer.
func appendLines(buffer []byte, stored *storedAppend, exported exportRange) ([]byte, error) {
	timestamp := string(jsonapi.AppendTimestamp(nil, time.UnixMicro(stored.TimestampUnixMicros)))
	for index, event := range stored.Events {
		line := eventLine{
			Position: stored.Position + uint64(index), Timestamp: timestamp, IdempotencyKey: stored.IdempotencyKey,
			EventIndex: uint64(index), EventCount: uint64(len(stored.Events)), Export: exported,
			Event: jsonapi.FromSequencedEvent(&dcb.SequencedEvent{Event: event.ToDCB()}).Event,
		}
		if line.Position != exported.After+1 {
			line.Export.Histories = nil
		}
		if index == 0 {
			line.Receipt = jsonapi.FromReceipt(dcb.Receipt{Result: stored.Result, CommandHash: stored.CommandHash})
		}
		// An import must reproduce the bytes of data, or a resend with the same
		// key would count as other events. The encoder would remove whitespace.
		data := line.Data
		line.Data = nil
		if bytes.ContainsAny(data, "\r\n") || len(bytes.TrimSpace(data)) < len(data) {
			data, line.DataBase64 = nil, data
		}
		encoded, err := jsonapi.Encode(&line)
		if err != nil {
			return nil, fmt.Errorf("event at position %d: %w", line.Position, err)
		}
		buffer = append(buffer, encoded[:len(encoded)-1]...)
		if len(data) > 0 {
			buffer = append(append(buffer, `,"data":`...), data...)
		}
		buffer = append(buffer, "}\n"...)
	}
	return buffer, nil
}

// parsedAppend is an append of a file, with what its first line tells about its origin.
type parsedAppend struct {
	*storedAppend
	// index counts the appends of the file from 0. importFile sets it.
	index, lineNumber int
	// linePosition and lineTimestamp are set also without ImportOptions.KeepsPositions.
	linePosition  uint64
	lineTimestamp string
	// export has only a ClusterID, if any, unless the line is from an export.
	export exportRange
	// isExported is set for the lines of an export since the third release.
	isExported bool
	// continuesPart is set unless the previous line is the stated end of a part that is no export,
	// or the historyId changes to one that the previous line did not announce.
	continuesPart bool
	lineOrigin    lineOrigin
	// statedIndexes has the events whose lines have `ordinary`, true or false.
	statedIndexes []int
	// hasDerivedKey is set once the import has given a key to a line without one.
	hasDerivedKey bool
}

// lineParser validates lines and groups them into appends.
type lineParser struct {
	options ImportOptions
	parts   completenessChecker
	// open is the append of the latest line. openBytes is the size of its
	// events, and openDataBytes that of their data.
	open                     parsedAppend
	openBytes, openDataBytes int
	// previous is the latest line, and origin is its own.
	previous eventLine
	origin   lineOrigin
}

// parseLines passes each append of input to visit.
// Positions and timestamps are 0 unless options.KeepsPositions is set.
func parseLines(input io.Reader, options ImportOptions, visit func(parsedAppend) error) error {
	scanner := bufio.NewScanner(newTextReader(input))
	scanner.Buffer(nil, maxLineBytes)
	parser := lineParser{options: options, parts: completenessChecker{hasExpectedCount: options.ExpectedEventCount != 0}}
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		previous := parser.open
		if err := parser.addLine(lineNumber, scanner.Bytes()); err != nil {
			return fmt.Errorf("line %d: %s", lineNumber, strings.TrimPrefix(dcb.ConvertError(err).Message, "events[0]."))
		}
		if parser.open.storedAppend != previous.storedAppend && previous.storedAppend != nil {
			if err := visit(previous); err != nil {
				return err
			}
		}
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return fmt.Errorf("line %d: the line exceeds %d bytes", lineNumber, maxLineBytes)
	case err != nil || parser.open.storedAppend == nil:
		return err
	case parser.expectsLine():
		return fmt.Errorf("line %d: the file ends after %d of the %d events of the append that starts here",
			parser.open.lineNumber, len(parser.open.Events), parser.previous.EventCount)
	default:
		return cmp.Or(visit(parser.open), parser.parts.checkExport(), parser.parts.checkOtherLines())
	}
}

func (p *lineParser) addLine(lineNumber int, text []byte) error {
	switch trimmed := bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff"))); {
	case len(trimmed) == 0:
		return nil
	case !utf8.Valid(text):
		return errors.New("the line is neither valid UTF-8 nor valid UTF-16 with a byte order mark")
	case trimmed[0] == '[':
		return errors.New("found a JSON array; expected one event object per line")
	}
	var decoded struct {
		eventLine
		Ordinary *bool `json:"ordinary"`
	}
	if err := jsonapi.Decode(text, &decoded); err != nil {
		return err
	}
	line, isStated := decoded.eventLine, decoded.Ordinary != nil
	line.Ordinary = isStated && *decoded.Ordinary
	event, err := line.ToDCB()
	receipt, receiptError := line.ToReceipt()
	request := dcb.AppendRequest{IdempotencyKey: line.IdempotencyKey, Events: []dcb.Event{event}, Receipt: receipt}
	if line.Position != 0 && !isStated {
		markMalformedTombstone(&request)
	}
	if err := errors.Join(err, receiptError, request.ValidateCopy()); err != nil {
		return err
	}
	stored := &storedAppend{
		IdempotencyKey: line.IdempotencyKey, Events: tagstorev1.FromEvents(request.Events), Result: receipt.Result, CommandHash: receipt.CommandHash,
	}
	if p.options.KeepsPositions {
		if err := p.setPosition(stored, &line); err != nil {
			return err
		}
	}
	continuesPart := !p.parts.hasEnded && (line.HistoryID == p.previous.HistoryID || line.HistoryID != "" && line.HistoryID == p.previous.NextHistoryID)
	continuesAppend, err := p.checkGrouping(&line)
	if err == nil && !p.options.AllowsPartial {
		err = p.parts.addLine(&line)
	}
	if err != nil {
		return err
	}
	timestamp, eventBytes := line.getDigestTimestamp(&p.previous), event.GetSize()-event.CountNamespaceBytes()
	p.origin.advanceToLine(lineNumber, &line, &p.previous)
	if p.previous = line; !continuesAppend {
		p.open = parsedAppend{storedAppend: stored, lineNumber: lineNumber, linePosition: line.Position, lineTimestamp: timestamp, export: line.Export}
		p.open.isExported, p.open.continuesPart, p.open.lineOrigin = line.EventCount != 0, continuesPart, p.origin
		p.open.export.ClusterID = cmp.Or(line.Export.ClusterID, line.HistoryID)
		p.openBytes, p.openDataBytes = eventBytes, len(event.Data)
		if isStated {
			p.open.statedIndexes = []int{0}
		}
		return nil
	}
	if isStated {
		p.open.statedIndexes = append(p.open.statedIndexes, len(p.open.Events))
	}
	p.open.Events, p.openBytes = append(p.open.Events, stored.Events...), p.openBytes+eventBytes
	p.openDataBytes += len(event.Data)
	switch {
	case !receipt.IsZero():
		return errors.New("result, resultBase64 and commandHash are valid only in the first line of an append")
	case stored.TimestampUnixMicros != p.open.TimestampUnixMicros:
		return fmt.Errorf("timestamp %q differs from that of the previous line, which has the same idempotencyKey", line.Timestamp)
	case len(p.open.Events) > dcb.MaxAppendEvents || p.openDataBytes > dcb.MaxAppendBytes || p.openBytes > dcb.MaxAppendTotalBytes:
		return fmt.Errorf("the append with idempotencyKey %q exceeds %d events, %d bytes of data or %d bytes in total",
			line.IdempotencyKey, dcb.MaxAppendEvents, dcb.MaxAppendBytes, dcb.MaxAppendTotalBytes)
	}
	return nil
}

// getDigestTimestamp returns the timestamp as the file's digest has it. For a line of `tagstore export` or `tagstore read`
// that is without trailing zeros, as earlier releases wrote it, so that the same events have one digest in all releases.
func (l *eventLine) getDigestTimestamp(previous *eventLine) string {
	if timestamp, err := time.Parse(time.RFC3339Nano, l.Timestamp); err == nil && cmp.Or(l.EventCount, l.NextPosition, previous.NextPosition) != 0 {
		return timestamp.Format(time.RFC3339Nano)
	}
	return l.Timestamp
}

// expectsLine reports whether the open append has fewer events than its lines announce.
func (p *lineParser) expectsLine() bool { return p.previous.EventIndex+1 < p.previous.EventCount }

// checkGrouping reports whether line continues the open append. It fails if a line of an append is missing or repeated.
func (p *lineParser) checkGrouping(line *eventLine) (continuesAppend bool, err error) {
	previous := &p.previous
	hasSameKey := line.IdempotencyKey == previous.IdempotencyKey
	continuesAppend = p.expectsLine() || hasSameKey && line.IdempotencyKey != "" && line.EventCount == 0 && previous.EventCount == 0
	switch {
	case p.expectsLine() && (!hasSameKey || line.EventIndex != previous.EventIndex+1 || line.EventCount != previous.EventCount):
		return false, fmt.Errorf("the append with idempotencyKey %q is incomplete; expected its line with eventIndex %d and eventCount %d",
			previous.IdempotencyKey, previous.EventIndex+1, previous.EventCount)
	case !p.expectsLine() && line.EventIndex != 0:
		return false, fmt.Errorf("eventIndex is %d; expected 0, because no earlier line starts this append", line.EventIndex)
	case continuesAppend && line.Position != 0 && previous.Position != 0 && line.Position != previous.Position+1:
		return false, fmt.Errorf("position is %d; expected %d, because the previous line belongs to the same append", line.Position, previous.Position+1)
	}
	return continuesAppend, nil
}

// setPosition gives stored the position and timestamp of line.
func (p *lineParser) setPosition(stored *storedAppend, line *eventLine) error {
	timestamp, err := time.Parse(time.RFC3339Nano, line.Timestamp)
	stored.Position, stored.TimestampUnixMicros = line.Position, timestamp.UnixMicro()
	switch {
	case line.Position == 0:
		return errors.New("position is missing; --keep-positions requires it")
	case p.open.storedAppend != nil && line.Position != p.open.GetLastPosition()+1:
		return fmt.Errorf("position is %d; expected %d", line.Position, p.open.GetLastPosition()+1)
	case err != nil || stored.TimestampUnixMicros <= 0 || timestamp.UTC().Year() > maxYear || time.Until(timestamp) > maxClockSkew && !line.hasExportFields():
		return fmt.Errorf("timestamp is %.60q; expected an RFC 3339 time between 1970 and now", line.Timestamp)
	case stored.TimestampUnixMicros < p.open.GetTimestampUnixMicros():
		return fmt.Errorf("timestamp %q precedes that of the previous line", line.Timestamp)
	}
	return nil
}
