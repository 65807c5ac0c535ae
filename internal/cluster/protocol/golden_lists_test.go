package protocol

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/golden"
)

// The golden files hold the elements of these types, so that they also pin the encoding of those.

func (l RequestList) MarshalJSON() ([]byte, error) { return json.Marshal(l.Decode()) }

func (l *RequestList) UnmarshalJSON(data []byte) error {
	var requests []CommitRequest
	err := json.Unmarshal(data, &requests)
	*l = EncodeRequests(requests...)
	return err
}

func (l VerdictList) MarshalJSON() ([]byte, error) {
	verdicts := make([]Verdict, l.Len())
	for index := range verdicts {
		verdicts[index] = l.Get(index)
	}
	return json.Marshal(verdicts)
}

func (l *VerdictList) UnmarshalJSON(data []byte) error {
	var verdicts []Verdict
	err := json.Unmarshal(data, &verdicts)
	*l = ListVerdicts(verdicts...)
	return err
}

type goldenPart struct {
	From, To Address
	Kind     byte
	Message  json.RawMessage
}

func (p Part) MarshalJSON() ([]byte, error) {
	message, err := json.Marshal(p.Message)
	if err != nil {
		return nil, err
	}
	return json.Marshal(goldenPart{p.From, p.To, getMessageKind(p.Message), message})
}

func (p *Part) UnmarshalJSON(data []byte) error {
	var decoded goldenPart
	if err := json.Unmarshal(data, &decoded); err != nil {
		return err
	}
	*p = Part{decoded.From, decoded.To, messageConstructors[decoded.Kind]()}
	return json.Unmarshal(decoded.Message, p.Message)
}

// Random examples have none of these abbreviations.
func TestRepetitionsMatchTheirGoldenFile(t *testing.T) {
	commits := EncodeCommits(Commit{AttemptID{1, 2}, 3, 4}, Commit{AttemptID{1, 5}, 6, 4}, Commit{AttemptID{7, 8}, 9, 10})
	request := &EpochRequest{ID: 11, Block: []byte("block")}
	var requests []CommitRequest
	for index := range uint64(20) {
		event := EventSummary{Type: Fingerprint{12, 13}, Tags: []Fingerprint{{14, 15}, {16, index}}, Quantity: int64(1 + index/16)}
		guard := Guard{Item: Item{Types: []Fingerprint{event.Type}, Tags: event.Tags[1:]}, Checked: 17}
		requests = append(requests, CommitRequest{Sequence: 1 + index, Key: Fingerprint{18, index}, Digest: 19, Events: []EventSummary{event}, Guards: []Guard{guard}})
	}
	list := EncodeRequests(requests...)
	require.Equal(t, requests, list.Decode())
	var encoded []byte
	for _, value := range []Codable{&commits, &list, &Envelope{Parts: []Part{{Message: request}, {Message: request}}}} {
		encoded = Encode(encoded, value)
	}
	golden.RequireEqual(t, "testdata/repetitions-6.bin", encoded)
}

func TestStoredItemsMatchTheirGoldenFile(t *testing.T) {
	hasher := Hasher{Secret: [2]uint64{1, 2}}
	events := AppendEvents(nil, []dcb.Event{
		{Type: "type", Tags: []string{"b", "a"}, Quantity: new(int64(-3)), Metadata: map[string]string{"name": "value"}, Data: []byte("data")}, {Type: "type", Erased: true},
	})
	summary := RecordSummary{EventCount: 2, ContentDigest: 4, ErasedEvents: []byte{2}, Receipt: dcb.Receipt{CommandHash: 5, Result: []byte("result")}}
	encoded := AppendRowSummary(AppendRowSummary(events, &summary, 0), &RecordSummary{EventCount: 1, Receipt: dcb.Receipt{IsErased: true}}, 0)
	for _, name := range []Fingerprint{hasher.HashTag("a"), hasher.HashType("a"), hasher.HashKey("a"), hasher.HashTag("a").DeriveErasureTag(), {Low: hasher.HashEvents(events)}} {
		encoded = Encode(encoded, &name)
	}
	golden.RequireEqual(t, "testdata/items-6.bin", encoded)
}
