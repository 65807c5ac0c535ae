package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// newFixtureWithFullWindow queues each further command.
func newFixtureWithFullWindow(t *testing.T) (f *fixture, sent []*tagstorev1.RoutedCommand) {
	f = newFixture(t)
	for range ownerWindowCount {
		f.submitCommand(t.Context(), "command")
	}
	return f, f.takeSent().Commands
}

// submitAfterSamplePeriod returns the error of a new command.
func (f *fixture) submitAfterSamplePeriod() error {
	f.now += credit.SamplePeriod
	f.SetTime(f.now)
	f.forwarder.recordBacklogs()
	return f.submitCommand(f.t.Context(), "queued").Answer.Err
}

func TestQueueOfAnOutageRefusesNoCommand(t *testing.T) {
	f, _ := newFixtureWithFullWindow(t)
	for f.now < 12*time.Second {
		require.NoError(t, f.submitAfterSamplePeriod(), "at %v", f.now)
	}
	require.True(t, f.forwarder.owners[0].monitor.IsOverloaded(f.now), "only the outage may excuse the queue")
}

func TestQueueOfASlowOwnerRefusesCommandsOnceItHasGrownForOverloadDuration(t *testing.T) {
	f, sent := newFixtureWithFullWindow(t)
	for _, command := range sent[:30] {
		if err := f.submitAfterSamplePeriod(); f.now < credit.OverloadDuration {
			require.NoError(t, err, "at %v", f.now)
		}
		for range 100 {
			f.submitCommand(t.Context(), "queued")
		}
		f.receiveReply(&tagstorev1.RoutedReply{Kind: tagstorev1.ReplyKind_REPLY_KIND_REFUSED, Id: command.Id})
	}
	require.ErrorIs(t, f.submitAfterSamplePeriod(), decide.ErrOverloaded)
}
