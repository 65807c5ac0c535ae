package decide

import (
	"encoding/binary"
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wildgate/tagstore/dcb"
)

// A fold with the same code may read another flag or setting in another process, and a state
// outlives its sender. So a state travels with evidence: one event of each class that any process
// has folded on the way to it, and a hash of the states that these samples give. The receiver
// folds the samples too. If it gets another hash, it reads the item's events instead.

const (
	maxSampleCount      = 256
	maxVerifiedSetCount = 1024
)

var (
	errDifferentFold      = errors.New("another process gets different states from the same events; put the configuration that the fold reads into Decider.Version")
	errTooManyEventShapes = errors.New("the fold has too many classes of events to compare it with that of another process")
	errTruncatedState     = errors.New("the encoded state is truncated")
	eventsCodec           = sync.OnceValue(newBinaryCodec[[]sampleEvent])
)

// eventClass distinguishes the events that probably take different branches of a fold.
type eventClass struct {
	eventType               string
	tagCount, metadataCount int
	// isIgnored is set if the event is known to have left its state unchanged.
	isIgnored bool
}

// sampleEvent is a dcb.Event without pointers, whose identity an encoding would lose.
type sampleEvent struct {
	eventType   string
	tags        []string
	data        []byte
	metadata    map[string]string
	quantity    int64
	hasQuantity bool
}

func (s sampleEvent) toEvent() *dcb.Event {
	event := &dcb.Event{Type: s.eventType, Tags: s.tags, Data: s.data, Metadata: s.metadata}
	if s.hasQuantity {
		event.Quantity = &s.quantity
	}
	return event
}

// foldSampler wraps the functions of one fold. It is safe for concurrent use.
type foldSampler struct {
	initial          any
	hasExactEquality bool
	apply            func(state any, event *dcb.Event) (any, error)
	codec            Codec[any]
	// classes is replaced, never modified. It has the classes of the events that this process has folded.
	classes atomic.Pointer[[]eventClass]

	mutex   sync.Mutex
	samples []sampleEvent
	// evidence encodes samples and their hash, unless it is nil.
	evidence []byte
	// verifiedSets has the result of verifyEvidence, by the hash of its argument.
	verifiedSets map[uint64]error
}

func (s *foldSampler) applyEvent(state any, event *dcb.Event) (any, error) {
	next, err := s.apply(state, event)
	if err != nil {
		return next, err
	}
	class := eventClass{event.Type, len(event.Tags), len(event.Metadata), s.hasExactEquality && next == state}
	if classes := s.classes.Load(); classes == nil || len(*classes) <= maxSampleCount && !slices.Contains(*classes, class) {
		s.addClass(class, cloneEvents([]dcb.Event{*event})[0])
	}
	return next, nil
}

func (s *foldSampler) addClass(class eventClass, event dcb.Event) {
	sample := sampleEvent{event.Type, event.Tags, event.Data, event.Metadata, event.GetQuantity(), event.Quantity != nil}
	// Each note of a lock carries the samples, so a fold that only counts or sums omits the rest of them.
	reduced := sampleEvent{eventType: sample.eventType, quantity: sample.quantity, hasQuantity: sample.hasQuantity}
	if !class.isIgnored && s.hashSteps([]sampleEvent{reduced}) == s.hashSteps([]sampleEvent{sample}) {
		sample = reduced
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addSample(sample)
	classes := []eventClass{class}
	if earlier := s.classes.Load(); earlier != nil {
		classes = slices.Concat(*earlier, classes)
	}
	s.classes.Store(&classes)
}

// addSample requires mutex.
func (s *foldSampler) addSample(sample sampleEvent) {
	if len(s.samples) <= maxSampleCount && !slices.ContainsFunc(s.samples, func(other sampleEvent) bool { return reflect.DeepEqual(other, sample) }) {
		s.samples, s.evidence = append(s.samples, sample), nil
	}
}

// hashSteps folds samples twice, so that each follows every other. A sample may be
// invalid in this order, so an error counts as a result, and restarts the fold.
func (s *foldSampler) hashSteps(samples []sampleEvent) (hash uint64) {
	state := s.initial
	for _, sample := range slices.Repeat(samples, 2) {
		var err error
		if state, err = s.apply(state, sample.toEvent()); err != nil {
			state, hash = s.initial, hash+1
		}
		hash = combineHashes(hash, hashValue(state))
	}
	return hash
}

func (s *foldSampler) encodeState(state any) ([]byte, error) {
	evidence, err := s.encodeEvidence()
	if err != nil {
		return nil, err
	}
	data, err := s.codec.Encode(state)
	return append(protowire.AppendBytes(make([]byte, 0, protowire.SizeBytes(len(evidence))+len(data)), evidence), data...), err
}

func (s *foldSampler) encodeEvidence() ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if classes := s.classes.Load(); len(s.samples) > maxSampleCount || classes != nil && len(*classes) > maxSampleCount {
		return nil, errTooManyEventShapes
	}
	if s.evidence == nil {
		data, err := eventsCodec().Encode(s.samples)
		if err != nil {
			return nil, err
		}
		s.evidence = append(binary.LittleEndian.AppendUint64(nil, s.hashSteps(s.samples)), data...)
	}
	return s.evidence, nil
}

func (s *foldSampler) decodeState(data []byte) (any, error) {
	evidence, size := protowire.ConsumeBytes(data)
	if len(evidence) < 8 {
		return nil, errTruncatedState
	}
	if err := s.verifyEvidence(evidence); err != nil {
		return nil, err
	}
	return s.codec.Decode(data[size:])
}

// verifyEvidence also adopts the samples of event types that this process has not
// folded, since it may pass the state on to a third one.
func (s *foldSampler) verifyEvidence(evidence []byte) error {
	key := xxhash.Sum64(evidence)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err, isKnown := s.verifiedSets[key]; isKnown {
		return err
	}
	samples, err := eventsCodec().Decode(evidence[8:])
	if err == nil && s.hashSteps(samples) != binary.LittleEndian.Uint64(evidence) {
		err = errDifferentFold
	}
	known := s.samples
	for _, sample := range samples {
		if err == nil && !slices.ContainsFunc(known, func(other sampleEvent) bool {
			return other.eventType == sample.eventType && len(other.tags) == len(sample.tags) && len(other.metadata) == len(sample.metadata)
		}) {
			s.addSample(sample)
		}
	}
	if s.verifiedSets == nil || len(s.verifiedSets) == maxVerifiedSetCount {
		s.verifiedSets = map[uint64]error{}
	}
	s.verifiedSets[key] = err
	return err
}
