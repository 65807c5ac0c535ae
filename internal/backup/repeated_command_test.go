package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
)

type greeting struct{ Text, TraceID string }

// newGreetingDecider puts the data of the last event of "person:1" into its own.
func newGreetingDecider() decide.Decider[greeting, string] {
	name := decide.NewFold(func(_ string, event *dcb.Event) string { return string(event.Data) })
	return decide.Decider[greeting, string]{
		Name:  "greet",
		Query: func(greeting) []decide.Item { return []decide.Item{name.Select("person:1")} },
		Decide: func(command greeting, states []decide.State) ([]dcb.Event, string, error) {
			return []dcb.Event{{Type: "Greeted", Tags: []string{"greeting:1"}, Data: []byte(command.Text + name.Get(states[0]))}}, "greeted", nil
		},
	}
}

func TestFoldThatIsErasedWithoutATombstoneProvesNoOtherCommand(t *testing.T) {
	source, path := startStore(t), t.TempDir()
	appendPerson(t, source, "person:1")
	original, err := decide.RunCommand(t.Context(), source.Client, newGreetingDecider(), "key", greeting{Text: "hello", TraceID: "1"})
	require.NoError(t, err)
	eraseTag(t, source, "person:1")
	writeTestBackup(t, source, path)
	restored := startRestoredStore(t, path, RestoreOptions{Through: original.LastPosition})
	repeated, err := decide.RunCommand(t.Context(), restored.Client, newGreetingDecider(), "key", greeting{Text: "hello", TraceID: "2"})
	require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(err), err)
	require.Equal(t, original.FirstPosition, repeated.FirstPosition)
}

func TestRestoredErasedCommitAcknowledgesNoCommand(t *testing.T) {
	source, path := startStore(t), t.TempDir()
	_, err := decide.RunCommand(t.Context(), source.Client, newGreetingDecider(), "key", greeting{Text: "hello"})
	require.NoError(t, err)
	eraseTag(t, source, "greeting:1")
	writeTestBackup(t, source, path)
	restored := startRestoredStore(t, path, RestoreOptions{})
	handle, err := decide.Register(restored.Client, newGreetingDecider(), decide.Options{})
	require.NoError(t, err)
	t.Cleanup(handle.Close)
	requireUnknown := func(outcome decide.Outcome[string], err error) {
		require.NotErrorIs(t, err, decide.ErrResultUnavailable)
		require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(err), err)
		require.EqualValues(t, 1, outcome.FirstPosition)
	}
	requireUnknown(decide.RunCommand(t.Context(), restored.Client, newGreetingDecider(), "key", greeting{Text: "bye"}))
	requireUnknown(handle.DecideWithKey(t.Context(), "key", greeting{Text: "bye"}))
}
