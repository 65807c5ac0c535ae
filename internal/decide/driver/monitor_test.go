package driver

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func TestMemberIsListedOnlyAtItsLatestGateway(t *testing.T) {
	memberIDs := map[string]uint64{}
	sender := reportSender{send: func(_ context.Context, _ time.Duration, address string, report *tagstorev1.ReportDeciderRequest) {
		if !report.HasStopped {
			memberIDs[address] = report.MemberId
		} else if report.Decider == "sell" && memberIDs[address] == report.MemberId {
			delete(memberIDs, address)
		}
	}}
	for _, step := range []struct{ address, expectedAddress string }{{"a", "a"}, {"a", "a"}, {"", "a"}, {"b", "b"}, {"a", "a"}} {
		sender.sendToGateway(t.Context(), time.Second, step.address, &tagstorev1.ReportDeciderRequest{Decider: "sell", MemberId: 7})
		require.Equal(t, map[string]uint64{step.expectedAddress: 7}, memberIDs)
	}
}
