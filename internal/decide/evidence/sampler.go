// Package evidence lets a process check that another one folds as it does, before it takes that one's state.
//
// A fold with the same code may read another flag or setting in another process, and a state
// outlives its sender. So a state travels with evidence: one event of each class that any process
// has folded on the way to it, and a hash of the states that these samples give. The receiver
// folds the samples too. If it gets another hash, it reads the item's events instead.
package evidence

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	maxClassCount = 256
	// maxDataShapeCount bounds the classes that differ only in the shape of their data.
	maxDataShapeCount   = 8
	maxVerifiedSetCount = 1024
	hashBytes           = 8
	// AbbreviateEvidence leaves introductionCount states complete after each new set of samples, and then one in completeInterval.
	introductionCount, completeInterval = 128, 32
	// abbreviationMarker replaces the length of the evidence, which is at least hashBytes. Its hash follows.
	abbreviationMarker = 0
)

var (
	// ErrDifferentFold is returned for the state of a process that folds the samples to other states.
	ErrDifferentFold = errors.New("another process gets different states from the same events; " +
		"put the configuration that the fold reads into the decider's version")
	errTooManyClasses = errors.New("the fold has too many classes of events to compare it with that of another process")
	errUnrepeatable   = errors.New("the states of the fold have no repeatable hash, so it cannot be compared with that of another process")
	// ErrUnknownEvidence is returned for an abbreviated state that precedes a complete one of its sender.
	ErrUnknownEvidence = errors.New("the state names evidence that this process has not received yet")
	errMalformed       = errors.New("the evidence of the encoded state is malformed")
)

// HashFunction folds each of sequences from the initial state, and returns a hash of the states. A sample
// may be invalid in these orders, so a failure of the fold counts as a result. It must not call Sampler.AttachEvidence or CheckEvidence.
type HashFunction func(sequences [][]*dcb.Event) (uint64, error)

// eventClass distinguishes the events that probably take different branches of a fold.
type eventClass struct {
	// envelope packs the numbers of tags and metadata entries, the sign of the quantity, and whether the fold ignored the event.
	envelope uint16
	// dataShape packs the numbers of fields and of true values in a JSON object.
	dataShape uint16
	eventType string
}

func classifyEvent(event *dcb.Event, isIgnored bool) eventClass {
	class := eventClass{envelope: uint16(min(len(event.Metadata), 127)<<9 | min(len(event.Tags), 127)<<2), eventType: event.Type}
	if event.GetQuantity() < 0 {
		class.envelope |= 2
	}
	if isIgnored {
		class.envelope |= 1
	}
	if len(event.Data) > 0 && event.Data[0] == '{' {
		class.dataShape = uint16(bytes.Count(event.Data, []byte("true"))<<8 ^ bytes.Count(event.Data, []byte(":")))
	}
	return class
}

type sample struct {
	eventClass
	encodedEvent []byte
}

// Sampler holds the samples of one fold. It is safe for concurrent use.
type Sampler struct {
	hashStates HashFunction
	// samples is replaced by a longer list, never modified. It has one element per class.
	samples atomic.Pointer[[]sample]

	// mutex guards the fields below.
	mutex sync.Mutex
	// evidence encodes the list evidenceSamples, unless that has failed with evidenceError.
	evidence        []byte
	evidenceError   error
	evidenceSamples *[]sample
	// verifiedSets has the result of adoptSamples, by the hash of its argument.
	verifiedSets map[uint64]error
	// abbreviationCount counts the calls of AbbreviateEvidence since the last new set, own or received.
	abbreviationCount int
}

// NewSampler returns a sampler without samples.
func NewSampler(hashStates HashFunction) *Sampler {
	s := &Sampler{hashStates: hashStates, verifiedSets: map[uint64]error{}}
	s.samples.Store(new([]sample))
	return s
}

// RecordEvent takes every event that the fold has applied. isIgnored is set if it is known to have left the state unchanged.
func (s *Sampler) RecordEvent(event *dcb.Event, isIgnored bool) {
	s.addSample(classifyEvent(event, isIgnored), event)
}

func (s *Sampler) addSample(class eventClass, event *dcb.Event) {
	for current := s.samples.Load(); needsSample(*current, class); current = s.samples.Load() {
		// The event may share the memory of a whole page.
		class.eventType = strings.Clone(class.eventType)
		s.samples.CompareAndSwap(current, new(append(slices.Clip(*current), sample{class, encodeEvent(*event)})))
	}
}

func needsSample(samples []sample, class eventClass) bool {
	for i := range samples {
		if samples[i].eventClass == class {
			return false
		}
	}
	return len(samples) <= maxClassCount && countDataShapes(samples, class) < maxDataShapeCount
}

func countDataShapes(samples []sample, class eventClass) (count int) {
	for i := range samples {
		if samples[i].envelope == class.envelope && samples[i].eventType == class.eventType {
			count++
		}
	}
	return count
}

// AttachEvidence returns the evidence, followed by state.
func (s *Sampler) AttachEvidence(state []byte) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if samples := s.samples.Load(); samples != s.evidenceSamples {
		s.evidence, s.evidenceError = s.encodeEvidence(*samples)
		s.evidenceSamples, s.abbreviationCount = samples, 0
		s.verifiedSets[xxhash.Sum64(s.evidence)] = s.evidenceError
	}
	if s.evidenceError != nil {
		return nil, s.evidenceError
	}
	return append(protowire.AppendBytes(make([]byte, 0, protowire.SizeBytes(len(s.evidence))+len(state)), s.evidence), state...), nil
}

// AbbreviateEvidence takes a result of AttachEvidence, and usually replaces the evidence in it by its hash. A receiver
// refuses that state unless an earlier one has brought the evidence, so it suits frequent states that are cheap to do without.
func (s *Sampler) AbbreviateEvidence(data []byte) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.abbreviationCount++; s.abbreviationCount <= introductionCount || s.abbreviationCount%completeInterval == 0 {
		return data
	}
	evidence, size := protowire.ConsumeBytes(data)
	key := xxhash.Sum64(evidence)
	return append(binary.LittleEndian.AppendUint64(append(data[:0], abbreviationMarker), key), data[size:]...)
}

func (s *Sampler) encodeEvidence(samples []sample) ([]byte, error) {
	if len(samples) > maxClassCount {
		return nil, errTooManyClasses
	}
	evidence, events := make([]byte, hashBytes), make([]*dcb.Event, len(samples))
	for i, sample := range samples {
		if events[i] = decodeEvent(sample.encodedEvent); hasUsualData(samples, i) {
			events[i] = s.omitUnusedData(events[i])
		}
		evidence = protowire.AppendFixed32(evidence, uint32(sample.envelope)<<16|uint32(sample.dataShape))
		evidence = protowire.AppendBytes(evidence, encodeEvent(*events[i]))
	}
	hash, err := s.hashSamples(events...)
	if repeatedHash, _ := s.hashSamples(events...); err == nil && repeatedHash != hash {
		return nil, errUnrepeatable
	}
	binary.LittleEndian.PutUint64(evidence, hash)
	return evidence, err
}

// hasUsualData reports whether samples[index] changed its state, and has the first data shape of its type.
func hasUsualData(samples []sample, index int) bool {
	first := slices.IndexFunc(samples, func(other sample) bool { return other.eventType == samples[index].eventType })
	return samples[index].envelope&1 == 0 && samples[first].dataShape == samples[index].dataShape
}

// omitUnusedData keeps the evidence of a fold that only counts or sums small, since each note of a lock carries it.
func (s *Sampler) omitUnusedData(event *dcb.Event) *dcb.Event {
	reduced := *event
	reduced.Data = nil
	// An error recurs in the hash of all samples.
	expectedHash, _ := s.hashSamples(event)
	if hash, _ := s.hashSamples(&reduced); hash == expectedHash {
		return &reduced
	}
	return event
}

// hashSamples folds all events twice in a row, and each one alone and after the first, which may create the entity.
func (s *Sampler) hashSamples(events ...*dcb.Event) (uint64, error) {
	sequences := [][]*dcb.Event{slices.Repeat(events, 2)}
	for _, event := range events {
		sequences = append(sequences, []*dcb.Event{event}, []*dcb.Event{events[0], event})
	}
	return s.hashStates(sequences)
}

// CheckEvidence returns the state in data, which another process's AttachEvidence has returned.
func (s *Sampler) CheckEvidence(data []byte) (state []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(data) > hashBytes && data[0] == abbreviationMarker {
		if err, isKnown := s.verifiedSets[binary.LittleEndian.Uint64(data[1:])]; isKnown {
			return data[1+hashBytes:], err
		}
		return nil, ErrUnknownEvidence
	}
	evidence, size := protowire.ConsumeBytes(data)
	if len(evidence) < hashBytes {
		return nil, errMalformed
	}
	key := xxhash.Sum64(evidence)
	err, isKnown := s.verifiedSets[key]
	if !isKnown {
		if len(s.verifiedSets) >= maxVerifiedSetCount {
			clear(s.verifiedSets)
		}
		err = s.adoptSamples(evidence)
		s.verifiedSets[key], s.abbreviationCount = err, 0
	}
	return data[size:], err
}

// adoptSamples verifies evidence and records its samples under their original classes, since the state may pass on to a third process.
func (s *Sampler) adoptSamples(evidence []byte) error {
	var classes []eventClass
	var events []*dcb.Event
	for rest := evidence[hashBytes:]; len(rest) > 0; {
		packed, classSize := protowire.ConsumeFixed32(rest)
		encoded, eventSize := protowire.ConsumeBytes(rest[max(classSize, 0):])
		event := decodeEvent(encoded)
		if classSize < 0 || eventSize < 0 || event == nil {
			return errMalformed
		}
		classes, events = append(classes, eventClass{uint16(packed >> 16), uint16(packed), event.Type}), append(events, event)
		rest = rest[classSize+eventSize:]
	}
	if hash, err := s.hashSamples(events...); err != nil || hash != binary.LittleEndian.Uint64(evidence) {
		return errors.Join(ErrDifferentFold, err)
	}
	for i, class := range classes {
		s.addSample(class, events[i])
	}
	return nil
}

func encodeEvent(event dcb.Event) []byte {
	encoded, _ := tagstorev1.FromEvents([]dcb.Event{event})[0].MarshalVT() // It has no field that can fail.
	return encoded
}

// decodeEvent returns nil if encoded is malformed.
func decodeEvent(encoded []byte) *dcb.Event {
	var message tagstorev1.Event
	if message.UnmarshalVT(encoded) != nil {
		return nil
	}
	return new(message.ToDCB())
}
