package monitoring

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func TestRatesMembersAndDecidersExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRegistry()
		for range 20 {
			require.NoError(t, r.recordReport("a", &tagstorev1.ReportDeciderRequest{Decider: "buy", MemberId: 1, CommittedCount: 10, IsOwner: true}))
			require.NoError(t, r.recordReport("a", &tagstorev1.ReportDeciderRequest{Decider: "buy", MemberId: 2, IsWorker: true}))
			time.Sleep(time.Second)
		}
		report := r.ListDeciders()[0]
		require.Equal(t, []uint64{50, 2, 1, 1}, []uint64{report.Counts.Committed, report.MemberCount, report.OwnerCount, report.WorkerCount})

		time.Sleep(5 * time.Second)
		report = r.ListDeciders()[0]
		require.Zero(t, report.Counts)
		require.EqualValues(t, 1, report.MemberCount, "expected only the idle member, which reports less often")
		require.EqualValues(t, 200, r.GetMetrics()["buy"].Counts.Committed)

		require.NoError(t, r.recordReport("a", &tagstorev1.ReportDeciderRequest{Decider: "buy", MemberId: 2, HasStopped: true, LastError: "timeout"}))
		report = r.ListDeciders()[0]
		require.Zero(t, report.MemberCount)
		require.Equal(t, "timeout", report.LastError)

		time.Sleep(deciderLifetime + time.Second)
		require.Empty(t, r.ListDeciders())
		require.Empty(t, r.GetMetrics())
	})
}

func TestEntriesAndLabelsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRegistry()
		sendReport := func(tokenName, decider string) error {
			return r.recordReport(tokenName, &tagstorev1.ReportDeciderRequest{Decider: decider, FailedCount: 1})
		}
		require.ErrorContains(t, sendReport("a", strings.Repeat("x", 513)), "at most 512 bytes")
		require.NoError(t, sendReport("b", "\xff"))
		for index := range maxTokenEntryCount / 2 {
			require.NoError(t, sendReport("a", fmt.Sprint(index)))
		}
		time.Sleep(time.Second)
		require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(sendReport("a", "new")))
		require.NoError(t, sendReport("a", "0"))
		require.NoError(t, sendReport("b", "new"))

		metrics, failedCount := r.GetMetrics(), uint64(0)
		require.Len(t, metrics, maxLabelCount)
		require.NotContains(t, metrics, "\xff")
		for _, report := range metrics {
			failedCount += report.Counts.Failed
		}
		require.EqualValues(t, maxTokenEntryCount/2+3, failedCount)
	})
}
