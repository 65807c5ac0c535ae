package standby_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/server/standby"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func TestInterruptedPromotionIsAProblem(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	follower := startStandby(t, source.clientConfig.Endpoints)
	source.changeState(&tagstorev1.ChangeStandbyStateRequest{Action: tagstorev1.ChangeStandbyStateRequest_ACTION_SET_SUCCESSOR, ClusterId: follower.ClusterID()})
	follower.waitForProblem("the source is read-only in favour of cluster " + follower.ClusterID())
	require.NoError(t, standby.CancelPromotion(t.Context(), &follower.clientConfig, source.getLink()))
	waitUntil(t, "the problem has ended", func() bool { return !follower.hasProblem("read-only") })
}
