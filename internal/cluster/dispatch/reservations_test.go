package dispatch

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

type acceptingLane struct{ backend.Backend }

func (acceptingLane) SubmitAppends(calls []backend.AppendCall) {
	for _, call := range calls {
		call.Done(dcb.AppendResult{}, nil)
	}
}

func TestReservationDelaysPlainAppendsForAtMostHalfOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDispatcher()
		s, _ := joinGroup(t, d, "", "")
		lane := d.WrapLane(acceptingLane{})
		reserveTag := func() {
			d.applyRequest(s, &tagstorev1.JoinRequest{Reservations: []*tagstorev1.Reservation{
				{Key: tagstorev1.HashTags([]string{"hot"}), DelayMicroseconds: 1000, DurationMicroseconds: math.MaxUint32},
			}})
		}
		measureDelay := func(tag string, link *dcb.ChainLink) time.Duration {
			start := time.Now()
			condition := dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{tag}}}}, Chain: link}
			_, err := backend.Await(t.Context(), lane.SubmitAppends, &dcb.AppendRequest{Condition: &condition}, dcb.CodeOutcomeUnknown)
			require.NoError(t, err)
			return time.Since(start)
		}
		reserveTag()
		require.Zero(t, measureDelay("hot", nil), "before the start")
		time.Sleep(time.Millisecond)
		require.Zero(t, measureDelay("other", nil))
		require.Zero(t, measureDelay("hot", &dcb.ChainLink{}))
		require.Equal(t, tagstorev1.MaxReservationDuration, measureDelay("hot", nil))
		reserveTag()
		time.Sleep(time.Millisecond)
		require.Zero(t, measureDelay("hot", nil), "an immediate renewal")

		d.reservations.expireReservations(time.Now().Add(tagstorev1.MaxReservationDuration))
		require.Zero(t, d.reservations.count.Load())
		require.Zero(t, d.reservations.delayedBytes.Load())
	})
}
