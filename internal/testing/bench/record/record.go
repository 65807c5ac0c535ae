// Package record defines what load generators report, and the stream that
// carries it, in one direction, to the merging process.
package record

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// Micros is a duration in microseconds, of at most 71 minutes.
type Micros uint32

// ToMicros converts a duration, with 0 for a negative one.
func ToMicros(duration time.Duration) Micros { return Micros(max(duration.Microseconds(), 0)) }

// ToDuration converts m.
func (m Micros) ToDuration() time.Duration { return time.Duration(m) * time.Microsecond }

// Record is one answer. It has 32 bytes and no pointers, so the garbage
// collector does not scan the records of a long run.
type Record struct {
	// Position is the commit position, the conflicting event's position, or
	// the position at which a refusal was decided (0 if unknown).
	Position uint64
	Sequence uint32
	// Arrival is the scheduled offset from the start of the run.
	Arrival  Micros
	Latency  Micros
	Attempts uint32
	Worker   uint16
	Kind     workload.Kind
	Outcome  workload.Outcome
	// ItemMask, for a conflict, has GetItemBit(i) set if the condition covered
	// Position for query item i.
	ItemMask uint8
}

// GetItemBit returns the bit of Record.ItemMask for a query item. The items from index 7 on share one.
func GetItemBit(index int) uint8 { return 1 << min(index, 7) }

// GetAnswerOffset returns the time of the answer from the start of the run.
func (r *Record) GetAnswerOffset() time.Duration {
	return r.Arrival.ToDuration() + r.Latency.ToDuration()
}

// Message is the unit of a stream.
type Message struct {
	// FirstPosition is set in a machine's first message: no event of its
	// workers has a lower position.
	FirstPosition uint64
	// Parameters is set in a worker's first message, once it has connected.
	Parameters *workload.Parameters
	Records    []Record
	// Delivery is set in the messages of a follower.
	Delivery *Delivery
	// Summary is set in a worker's last message.
	Summary *Summary
	// LogPart is set in the messages that follow all summaries of a machine.
	LogPart *LogPart
}

// Range selects the positions in (After, Last].
type Range struct{ After, Last uint64 }

// Delivery is one update of a follower's subscription.
type Delivery struct {
	Member int
	// Range runs from the follower's previous cursor to its new one.
	Range Range
	// PositionDeltas has one varint per event: its position minus the previous one, or minus Range.After.
	PositionDeltas []byte
	// Lags has one element per event, counted from its timestamp.
	Lags []Micros
}

// LogPart is a range of the final log in the encoding of package check, which
// is about 20 times smaller than the events.
type LogPart struct {
	Range    Range
	Entries  []byte
	Findings []Finding
}

// Finding is a violation that the reader of a LogPart found.
type Finding struct{ Rule, Message string }

// Summary describes a worker that has finished.
type Summary struct {
	Worker          uint16
	CPUTime         time.Duration
	PeakMemoryBytes uint64
	// NetworkBytes were sent to the store or received from it.
	NetworkBytes uint64
	HasRestarted bool
	// DecideStages is nil without a decider.
	DecideStages *decide.Stages
	// Errors counts failed calls, other than conflicts and refusals, by code.
	Errors map[string]ErrorCount
}

// ErrorCount is the number of errors with one code, and the first message.
type ErrorCount struct {
	Count   uint64 `json:"count"`
	Example string `json:"example"`
}

// Sink receives messages, and owns them afterwards. It is safe for concurrent use.
type Sink func(*Message) error

// NewStreamSink returns a sink that encodes messages to writer.
func NewStreamSink(writer io.Writer) Sink {
	var mutex sync.Mutex
	encoder := gob.NewEncoder(writer)
	return func(message *Message) error {
		mutex.Lock()
		defer mutex.Unlock()
		return encoder.Encode(message)
	}
}

// ReadStream passes each message of reader to sink, until the stream ends.
func ReadStream(reader io.Reader, sink Sink) error {
	decoder := gob.NewDecoder(reader)
	for {
		message := new(Message)
		if err := decoder.Decode(message); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("decode record stream: %w", err)
		}
		if err := sink(message); err != nil {
			return err
		}
	}
}
