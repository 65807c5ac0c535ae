package decide

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// skippedEventType stands for a setting that a fold reads without capturing it.
var skippedEventType string

func countUnskippedEvent(count int, event *dcb.Event) int {
	if event.Type == skippedEventType {
		return count
	}
	return count + 1
}

// Processes with Options.TrustsPeers pass states in this encoding. See journal/bug-fold-samples.md.
func TestStatesPassOnlyBetweenFoldsWithEqualResults(t *testing.T) {
	passState := func(senderSetting, receiverSetting string) error {
		skippedEventType = senderSetting
		sender := &NewFold(countUnskippedEvent).untyped
		var state any = 0
		for _, eventType := range []string{"Sold", "Invited", "Sold"} {
			state, _ = getFunctions(sender).applyEvent(state, &dcb.Event{Type: eventType, Tags: []string{"show"}})
		}
		data, err := new(rules).EncodeState(sender, state)
		require.NoError(t, err)

		skippedEventType = receiverSetting
		_, err = new(rules).DecodeState(&NewFold(countUnskippedEvent).untyped, data)
		return err
	}
	require.NoError(t, passState("Invited", "Invited"))
	for senderSetting, receiverSetting := range map[string]string{"Invited": "", "": "Invited"} {
		var checkError error
		if passState(senderSetting, receiverSetting) == nil {
			checkError = fmt.Errorf("a fold that skips %q accepts the state of one that skips %q", receiverSetting, senderSetting)
		}
		knownbug.Expect(t, "accepts the state", checkError)
	}
}
