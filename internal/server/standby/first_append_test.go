package standby_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/internal/server/standby"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
)

// Each reply takes longer to reach this client than the promotion takes to return, so no comparison of ages could admit its call.
func TestDistantClientAppendsWithAKeyDirectlyAfterAPromotion(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	follower := startStandby(t, source.clientConfig.Endpoints)
	source.addPurchases("first", 1)
	link, err := localcluster.StartRemoteLink(follower.clientConfig.Endpoints, 80*time.Millisecond)
	require.NoError(t, err)
	t.Cleanup(link.Close)
	distant, err := client.Connect(t.Context(), client.Config{Endpoints: link.Addresses, DisableDiscovery: true})
	require.NoError(t, err)
	defer distant.Close()

	require.NoError(t, getError(follower.promote(standby.PromoteOptions{})))
	require.NoError(t, getError(distant.Append(t.Context(), newPurchase("promoted"))))
}
