package worker

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
)

// Workers with the same code may read different settings, and a state outlives its sender. So, as in
// the Go client, a state travels with evidence: samples of the events behind it, and a hash of the
// states that they give. The receiver folds them too, and reads the item's events if its hash differs.

const (
	maxSampleCount      = 256
	maxTypeSampleCount  = 8
	maxVerifiedSetCount = 1024
)

var (
	errDifferentFold  = errors.New("another worker gets different states from the same events")
	errInitialState   = errors.New("the initial state is not worth its evidence")
	errTooManySamples = errors.New("the fold has too many classes of events to compare it with that of another worker")
)

// eventClass distinguishes the events of one type that probably take different branches of a fold.
type eventClass struct {
	tagCount, metadataCount, fieldCount, trueCount int
	isNegative                                     bool
	// isIgnored is set if the event is known to have left its state unchanged.
	isIgnored bool
}

type sample struct {
	Event     *dcb.Event
	IsIgnored bool `json:",omitzero"`
}

type evidence struct {
	Samples []sample
	Hash    uint64
}

// foldSampler is the decide.Fold.Function of a worker's fold. Only the driver's loop uses it.
type foldSampler struct {
	name          string
	classesByType map[string][]eventClass
	samples       []sample
	// encoded is the evidence for samples, and encodingError the reason why there is none. Both are nil until they are needed.
	encoded       []byte
	encodingError error
	// verifiedSets has the result of verifyEvidence, by the hash of its argument.
	verifiedSets map[uint64]error
}

func newFoldSampler(name string) *foldSampler {
	return &foldSampler{name: name, classesByType: map[string][]eventClass{}, verifiedSets: map[uint64]error{}}
}

func getSampler(fold *decide.Fold) *foldSampler { return fold.Function.(*foldSampler) }

// recordSamples takes the events that a step has folded into slot: those from the log, or those of a decision.
func recordSamples(slot *decide.Slot, stored []*dcb.Event, decided []dcb.Event, isIgnored bool) {
	f := getSampler(slot.Item.Fold)
	for _, event := range stored {
		f.recordEvent(event, isIgnored)
	}
	for i := range decided {
		if slot.Item.Matches(&decided[i]) {
			f.recordEvent(&decided[i], isIgnored)
		}
	}
}

func (f *foldSampler) recordEvent(event *dcb.Event, isIgnored bool) {
	class := eventClass{
		len(event.Tags), len(event.Metadata), bytes.Count(event.Data, []byte(`":`)), bytes.Count(event.Data, []byte(":true")), event.GetQuantity() < 0, isIgnored,
	}
	classes := f.classesByType[event.Type]
	if len(classes) == maxTypeSampleCount || len(f.samples) > maxSampleCount || slices.Contains(classes, class) {
		return
	}
	// The event shares the memory of a whole page or reply.
	copied := new(dcb.Event)
	encoded, _ := json.Marshal(event) // The store has validated it.
	_ = json.Unmarshal(encoded, copied)
	f.classesByType[copied.Type] = append(classes, class)
	f.samples, f.encoded, f.encodingError = append(f.samples, sample{copied, isIgnored}), nil, nil
}

// EncodeState implements decide.StateCodec.
func (s *session) EncodeState(fold *decide.Fold, state any) ([]byte, error) {
	if state == fold.Initial {
		return nil, errInitialState
	}
	text, err := s.exportState(fold, state)
	if err != nil {
		return nil, err
	}
	f := getSampler(fold)
	if f.encoded == nil && f.encodingError == nil {
		own := evidence{Samples: f.samples}
		if own.Hash, f.encodingError = s.hashSamples(fold, own.Samples); f.encodingError == nil {
			f.encoded, f.encodingError = json.Marshal(own)
		}
	}
	return append(protowire.AppendBytes(nil, f.encoded), text...), f.encodingError
}

// DecodeState implements decide.StateCodec.
func (s *session) DecodeState(fold *decide.Fold, data []byte) (any, error) {
	encoded, size := protowire.ConsumeBytes(data)
	f, key := getSampler(fold), xxhash.Sum64(encoded)
	err, isKnown := f.verifiedSets[key]
	if !isKnown {
		if len(f.verifiedSets) == maxVerifiedSetCount {
			clear(f.verifiedSets)
		}
		err = s.verifyEvidence(fold, encoded)
		f.verifiedSets[key] = err
	}
	if err != nil {
		return nil, err
	}
	return s.parseState(nil, string(data[size:])), nil
}

// verifyEvidence also adopts the samples, since this worker may pass the state on to a third one.
func (s *session) verifyEvidence(fold *decide.Fold, encoded []byte) error {
	var received evidence
	if err := json.Unmarshal(encoded, &received); err != nil {
		return err
	}
	if hash, err := s.hashSamples(fold, received.Samples); err != nil || hash != received.Hash {
		return errors.Join(errDifferentFold, err)
	}
	for _, sample := range received.Samples {
		getSampler(fold).recordEvent(sample.Event, sample.IsIgnored)
	}
	return nil
}

// hashSamples folds all samples twice in a row, and each one alone and after the first, which
// may create the entity. A sample may be invalid in these orders, so an error counts as a result.
func (s *session) hashSamples(fold *decide.Fold, samples []sample) (uint64, error) {
	if len(samples) > maxSampleCount {
		return 0, errTooManySamples
	}
	var batch decide.Batch
	addSlot := func(events ...*dcb.Event) {
		batch.Slots = append(batch.Slots, decide.Slot{Item: decide.Item{Fold: fold}, State: fold.Initial, Events: events})
	}
	var events []*dcb.Event
	for _, sample := range samples {
		events = append(events, sample.Event)
		addSlot(sample.Event)
		addSlot(events[0], sample.Event)
	}
	addSlot(slices.Repeat(events, 2)...)
	err := s.evaluateBatch(&batch)
	var hash uint64
	for i := 0; i < len(batch.Slots) && err == nil; i++ {
		var text string
		if batch.Slots[i].Err == nil {
			text, err = s.exportState(fold, batch.Slots[i].State)
		}
		hash = 31*hash + xxhash.Sum64String(text)
	}
	return hash, err
}
