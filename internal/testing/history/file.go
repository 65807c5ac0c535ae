package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// line is one line of a history file. Exactly one field is set.
type line struct {
	Append       *appendCall   `json:",omitempty"`
	Decision     *decisionCall `json:",omitempty"`
	Submission   *submission   `json:",omitempty"`
	Read         *readCall     `json:",omitempty"`
	Count        *countCall    `json:",omitempty"`
	Subscription *subscription `json:",omitempty"`
	Event        *logEvent     `json:",omitempty"`
}

// Encode writes the history as JSON Lines: the operations, then the log.
func (h *History) Encode(output io.Writer) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	encoder := json.NewEncoder(output)
	return errors.Join(
		encodeLines(encoder, h.appends, func(call *appendCall) line { return line{Append: call} }),
		encodeLines(encoder, h.decisions, func(call *decisionCall) line { return line{Decision: call} }),
		encodeLines(encoder, h.submissions, func(call *submission) line { return line{Submission: call} }),
		encodeLines(encoder, h.reads, func(call *readCall) line { return line{Read: call} }),
		encodeLines(encoder, h.counts, func(call *countCall) line { return line{Count: call} }),
		encodeLines(encoder, h.subscriptions, func(call *subscription) line { return line{Subscription: call} }),
		encodeLines(encoder, h.log, func(stored logEvent) line { return line{Event: &stored} }),
	)
}

func encodeLines[T any](encoder *json.Encoder, values []T, buildLine func(T) line) error {
	for _, value := range values {
		if err := encoder.Encode(buildLine(value)); err != nil {
			return err
		}
	}
	return nil
}

// Decode reads the output of History.Encode.
func Decode(input io.Reader) (*History, error) {
	h, decoder := &History{}, json.NewDecoder(input)
	decoder.DisallowUnknownFields()
	for lineNumber := 1; ; lineNumber++ {
		var next line
		switch err := decoder.Decode(&next); {
		case errors.Is(err, io.EOF):
			return h, nil
		case err != nil:
			return nil, fmt.Errorf("history line %d: %w", lineNumber, err)
		case next.Append != nil:
			h.appends = append(h.appends, next.Append)
		case next.Decision != nil:
			h.decisions = append(h.decisions, next.Decision)
		case next.Submission != nil:
			h.submissions = append(h.submissions, next.Submission)
		case next.Read != nil:
			h.reads = append(h.reads, next.Read)
		case next.Count != nil:
			h.counts = append(h.counts, next.Count)
		case next.Subscription != nil:
			h.subscriptions = append(h.subscriptions, next.Subscription)
		case next.Event != nil:
			h.log = append(h.log, *next.Event)
		default:
			return nil, fmt.Errorf("history line %d holds neither an operation nor an event", lineNumber)
		}
	}
}
