package monitoring

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// See journal/bug-decide-stalls-under-load.md.
func TestStalledMemberThatReachesNoGatewayStaysListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRegistry()
		require.NoError(t, r.recordReport("a", &tagstorev1.ReportDeciderRequest{Decider: "buy", MemberId: 1, PendingCount: 100, QueueDelayMicroseconds: 5e6}))
		require.EqualValues(t, 1, r.ListDeciders()[0].MemberCount)
		time.Sleep(10 * time.Second)
		var checkError error
		if r.ListDeciders()[0].MemberCount == 0 {
			checkError = errors.New("the stalled member is forgotten")
		}
		knownbug.Expect(t, "the stalled member is forgotten", checkError)
	})
}
