package decide

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide/evidence"
)

// skipsEvent stands for a setting that a fold reads without capturing it.
var skipsEvent func(*dcb.Event) bool

// startFoldProcess returns the fold of a new process that has the setting.
func startFoldProcess(setting func(*dcb.Event) bool) *foldFunctions {
	skipsEvent = setting
	return getFunctions(&NewFold(func(sum int64, event *dcb.Event) int64 {
		if skipsEvent(event) {
			return sum
		}
		return sum + event.GetQuantity()
	}).untyped)
}

func TestStatesPassOnlyBetweenFoldsWithEqualResults(t *testing.T) {
	sold := dcb.Event{Type: "Sold", Tags: []string{"show"}, Data: []byte("paid")}
	for name, test := range map[string]struct {
		event   dcb.Event
		setting func(*dcb.Event) bool
	}{
		"Type": {dcb.Event{Type: "Invited", Tags: sold.Tags}, func(event *dcb.Event) bool { return event.Type == "Invited" }},
		"Data": {dcb.Event{Type: "Sold", Tags: sold.Tags, Data: []byte("free")}, func(event *dcb.Event) bool { return string(event.Data) == "free" }},
		"Tag":  {dcb.Event{Type: "Sold", Tags: []string{"press", "show"}}, func(event *dcb.Event) bool { return len(event.Tags) == 2 }},
	} {
		t.Run(name, func(t *testing.T) {
			first := startFoldProcess(test.setting)
			var state any = int64(0)
			for _, event := range []dcb.Event{sold, test.event, sold} {
				state, _ = first.applyEvent(state, &event)
			}
			data, err := first.stateCodec.Encode(state)
			require.NoError(t, err)

			// The second process never reads the skipped event, but may have a sample of its type.
			for _, hasSample := range []bool{false, true} {
				second := startFoldProcess(test.setting)
				if hasSample {
					_, _ = second.applyEvent(int64(0), &sold)
				}
				state, err = second.stateCodec.Decode(data)
				require.NoError(t, err)
				state, _ = second.applyEvent(state, &sold)
				require.Equal(t, int64(3), state)
				forwarded, err := second.stateCodec.Encode(state)
				require.NoError(t, err)

				_, err = startFoldProcess(func(*dcb.Event) bool { return false }).stateCodec.Decode(forwarded)
				require.ErrorIs(t, err, evidence.ErrDifferentFold)
			}
		})
	}
}

func TestReceiverThatSkipsAnEventRefusesTheState(t *testing.T) {
	sold := dcb.Event{Type: "Sold", Tags: []string{"show"}, Data: []byte(`{"free":false}`)}
	for name, unusual := range map[string]dcb.Event{
		"Flag":   {Type: "Sold", Tags: sold.Tags, Data: []byte(`{"free":true}`)},
		"Field":  {Type: "Sold", Tags: sold.Tags, Data: []byte(`{"free":false,"agency":1}`)},
		"Tag":    {Type: "Sold", Tags: []string{"press", "show"}, Data: sold.Data},
		"Refund": {Type: "Sold", Tags: sold.Tags, Data: sold.Data, Quantity: new(int64(-1))},
	} {
		sender := startFoldProcess(func(*dcb.Event) bool { return false })
		state, _ := sender.applyEvent(int64(0), &sold)
		state, _ = sender.applyEvent(state, &unusual)
		data, err := sender.stateCodec.Encode(state)
		require.NoError(t, err, name)
		receiver := startFoldProcess(func(event *dcb.Event) bool {
			return len(event.Tags) > 1 || event.GetQuantity() < 0 || event.Data != nil && string(event.Data) != string(sold.Data)
		})
		_, err = receiver.stateCodec.Decode(data)
		require.ErrorIs(t, err, evidence.ErrDifferentFold, name)
		for length := range data {
			_, err = receiver.stateCodec.Decode(data[:length])
			require.Error(t, err, name)
		}
	}
}
