package standby_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/server/standby"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A poll and a page take 3 s, so the standby advances, but never comes within 2 s of its source.
func TestForcedPromotionEndsWhileTheStandbyStaysBehind(t *testing.T) {
	t.Parallel()
	source, follower := startCluster(t), startCluster(t)
	link, err := localcluster.StartRemoteLink(source.clientConfig.Endpoints, 1500*time.Millisecond)
	require.NoError(t, err)
	t.Cleanup(link.Close)
	follower.changeState(&tagstorev1.ChangeStandbyStateRequest{
		Action: tagstorev1.ChangeStandbyStateRequest_ACTION_FOLLOW, ClusterId: source.ClusterID(), Link: &tagstorev1.SourceLink{Endpoints: link.Addresses},
	})
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	source.addPurchases("first", 1)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		for index := 0; getError(source.Append(ctx, newPurchase(fmt.Sprint(index)))) == nil; index++ {
			time.Sleep(20 * time.Millisecond)
		}
	})

	promotion, err := standby.Promote(ctx, follower.clientConfig, standby.PromoteOptions{Link: source.getLink(), AcceptsDataLoss: true})
	require.NoError(t, err)
	require.NoError(t, promotion.SourceError)
	require.Equal(t, follower.ClusterID(), source.getState().SuccessorId)
}
