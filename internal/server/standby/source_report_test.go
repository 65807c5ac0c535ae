package standby_test

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/backup"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/certificates"
	"github.com/wildgate/tagstore/internal/server/node"
	"github.com/wildgate/tagstore/internal/server/standby"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// forcePromotion promotes c without contacting its source.
func (c *testCluster) forcePromotion() {
	request := &tagstorev1.ChangeStandbyStateRequest{ExpectedVersion: c.getState().Version, Action: tagstorev1.ChangeStandbyStateRequest_ACTION_PROMOTE_WITH_LOSS}
	require.Nil(c.t, c.changeState(request).Standby)
}

func TestRepeatedPromotionAsksTheSourceAfterACompleteRestore(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	follower := startStandby(t, source.clientConfig.Endpoints)
	source.addPurchases("copied", 1)
	follower.requireSameLog(source)
	follower.forcePromotion()
	source.addPurchases("restored", 1)
	require.NoError(t, getError((&backup.Store{Client: follower.Client}).RestoreBackup(t.Context(), source.writeBackup(), backup.RestoreOptions{IsComplete: true})))
	source.addPurchases("lost", 1)

	promotion, err := follower.promote(standby.PromoteOptions{})
	require.NoError(t, err)
	require.Equal(t, standby.Promotion{ClusterID: follower.ClusterID(), ForkPosition: 4, SourceError: standby.ErrSourceNotContacted}, promotion)
	promotion, err = follower.promote(standby.PromoteOptions{Link: source.getLink()})
	require.NoError(t, err)
	require.Equal(t, standby.Promotion{ClusterID: follower.ClusterID(), ForkPosition: 4, SourceHead: 6}, promotion)
	assertCode(t, dcb.CodeReadOnly, getError(source.Append(t.Context(), newPurchase("refused"))))
}

func TestRepeatedPromotionRetiresASourceThatWasMadeWritableAgain(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	follower := startStandby(t, source.clientConfig.Endpoints)
	require.NoError(t, getError(follower.promote(standby.PromoteOptions{})))
	require.NoError(t, standby.CancelPromotion(t.Context(), nil, source.getLink()))
	source.addPurchases("lost", 1)
	promotion, err := follower.promote(standby.PromoteOptions{Link: source.getLink()})
	require.NoError(t, err)
	require.Equal(t, standby.Promotion{ClusterID: follower.ClusterID(), SourceHead: 2}, promotion)
	assertCode(t, dcb.CodeReadOnly, getError(source.Append(t.Context(), newPurchase("refused"))))
}

func TestCancellationFailsUnlessOnlyTheSourceAcceptsAppends(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	follower := startStandby(t, source.clientConfig.Endpoints)
	require.NoError(t, standby.CancelPromotion(t.Context(), &follower.clientConfig, source.getLink()))
	follower.forcePromotion()
	require.ErrorContains(t, standby.CancelPromotion(t.Context(), &follower.clientConfig, source.getLink()), "has been promoted already")

	restoring := startCluster(t)
	source.addPurchases("first", 1)
	require.NoError(t, getError((&backup.Store{Client: restoring.Client}).RestoreBackup(t.Context(), source.writeBackup(), backup.RestoreOptions{StaysOffline: true})))
	require.ErrorContains(t, standby.CancelPromotion(t.Context(), nil, restoring.getLink()), "unfinished restore")
}

// startTLSCluster also returns the PEM certificate of the authority.
func startTLSCluster(t *testing.T) (*testCluster, string) {
	directory, config := t.TempDir(), node.NewStandaloneConfig(t.TempDir())
	authority, err := certificates.OpenAuthority(directory)
	require.NoError(t, err)
	require.NoError(t, authority.IssueNodeCertificate([]string{"127.0.0.1"}))
	config.TLSCertificateFile, config.TLSKeyFile = filepath.Join(directory, "127.0.0.1.crt"), filepath.Join(directory, "127.0.0.1.key")
	config.TLSAuthorityFile = filepath.Join(directory, "ca.crt")
	encoded, err := os.ReadFile(config.TLSAuthorityFile)
	require.NoError(t, err)
	pool := x509.NewCertPool()
	require.True(t, pool.AppendCertsFromPEM(encoded))
	return startConfiguredCluster(t, config, client.Config{TLS: &tls.Config{RootCAs: pool}}), string(encoded)
}

func TestSourceWithOtherTLSSettingsIsNotReportedAsSilent(t *testing.T) {
	t.Parallel()
	secured, authority := startTLSCluster(t)
	plain, follower := startCluster(t), startCluster(t)
	require.NoError(t, follower.followSource(protocol.SourceLink{Endpoints: secured.clientConfig.Endpoints, UsesTLS: true, Authority: authority}))
	follower.forcePromotion()
	for expected, link := range map[string]protocol.SourceLink{
		"requires TLS": secured.getLink(),
		"not trusted":  {Endpoints: secured.clientConfig.Endpoints, UsesTLS: true},
		"without TLS":  {Endpoints: plain.clientConfig.Endpoints, UsesTLS: true},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			_, err := follower.promote(standby.PromoteOptions{Link: link})
			require.ErrorContains(t, err, expected)
			require.ErrorContains(t, err, "--source-tls-ca")
		})
	}
}
