package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func newSamplerWithSetting(setting uint64, tag string) *Sampler {
	s := NewSampler(func([][]*dcb.Event) (uint64, error) { return setting, nil })
	s.RecordEvent(&dcb.Event{Type: "Sold", Tags: []string{tag}}, false)
	return s
}

func TestAbbreviatedStateNeedsVerifiedEvidence(t *testing.T) {
	sender, equal, different, late := newSamplerWithSetting(1, "a"), newSamplerWithSetting(1, "b"), newSamplerWithSetting(2, "c"), newSamplerWithSetting(1, "d")
	sendState := func(from, to *Sampler) (size int, err error) {
		data, err := from.AttachEvidence([]byte("state"))
		require.NoError(t, err)
		data = from.AbbreviateEvidence(data)
		state, err := to.CheckEvidence(data)
		if err == nil {
			require.Equal(t, "state", string(state))
		}
		return len(data), err
	}
	for range introductionCount {
		_, err := sendState(sender, equal)
		require.NoError(t, err)
		_, err = sendState(sender, different)
		require.ErrorIs(t, err, ErrDifferentFold)
	}
	size, err := sendState(sender, late)
	require.ErrorIs(t, err, ErrUnknownEvidence)
	require.Equal(t, 1+hashBytes+len("state"), size)

	// The first state of a new process makes its receiver send evidence again.
	_, err = sendState(late, sender)
	require.NoError(t, err)
	_, err = sendState(sender, late)
	require.NoError(t, err)
}
