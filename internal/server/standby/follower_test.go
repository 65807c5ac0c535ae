package standby_test

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/backup"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/certificates"
	"github.com/wildgate/tagstore/internal/server/node"
	"github.com/wildgate/tagstore/internal/server/standby"
	"github.com/wildgate/tagstore/internal/testing/residue"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func TestStandbyFollowsAcrossItsRestartAndAnOutage(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	source.addPurchases("early", 2000)
	link := source.startLink()
	follower := startStandby(t, link.Addresses)
	follower.requireSameLog(source)
	update, err := follower.receiveUpdate(source.NewCursor(3998))
	require.NoError(t, err)
	require.Equal(t, source.readLog()[3998:], update.Events)

	follower.stopNode()
	source.addPurchases("stopped", 100)
	follower.startNode()
	follower.requireSameLog(source)

	link.Cut()
	source.addPurchases("cut", 100)
	follower.waitForProblem("does not follow its source")
	require.Greater(t, *follower.node.GetStatus().Standby.LagSeconds, 5.0)
	link.Heal()
	follower.requireSameLog(source)
	waitUntil(t, "the standby is healthy and current", func() bool {
		status := follower.node.GetStatus()
		return status.Health == dcb.HealthHealthy && *status.Standby.LagSeconds < 5 && status.Standby.SourcePosition == status.Position
	})
	require.Equal(t, dcb.Histories{{ClusterID: source.ClusterID(), ForkPosition: 4400}}, follower.node.GetStatus().Histories)
}

// requireReadOnly requires the purchase with the key "known0".
func requireReadOnly(t *testing.T, c *testCluster) {
	ctx, head := t.Context(), c.getState().Head
	show := dcb.QueryItem{Tags: []string{"show:1"}}
	limited, refused := newPurchase("limited"), newPurchase("refused")
	limited.Limits, refused.Condition = []dcb.Limit{{Item: show, MaxCount: new(uint64(0))}}, &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{show}}}
	for _, request := range []dcb.AppendRequest{newPurchase("new"), newPurchase(""), limited, refused} {
		assertCode(t, dcb.CodeReadOnly, getError(c.Append(ctx, request)))
	}
	assertCode(t, dcb.CodeReadOnly, getError(c.Check(ctx, dcb.CheckRequest{IdempotencyKey: "new"})))
	assertCode(t, dcb.CodeReadOnly, getError(c.Check(ctx, dcb.CheckRequest{Limits: limited.Limits})))
	assertCode(t, dcb.CodeReadOnly, getError(c.LookupKey(ctx, dcb.KeyRequest{IdempotencyKey: "new"})))
	assertCode(t, dcb.CodeReadOnly, getError(c.LookupKey(ctx, dcb.KeyRequest{IdempotencyKey: "new", Fence: true})))
	for _, tag := range []string{"show:1", "unused"} {
		assertCode(t, dcb.CodeReadOnly, getError(c.Erase(ctx, dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{tag}}}}, Confirm: true})))
	}
	assertCode(t, dcb.CodeReadOnly, getError((&backup.Store{Client: c.Client}).CancelRestore(ctx)))
	unchanged, err := c.getService().ChangeRestoreState(ctx, &tagstorev1.ChangeRestoreStateRequest{ExpectedVersion: c.getState().Version, SourceId: 1, Histories: &tagstorev1.Histories{}})
	require.NoError(t, err)
	require.Zero(t, unchanged.SourceId)

	total, fold := decide.NewTotal(), decide.NewFold(func(count int, _ *dcb.Event) int { return count + 1 })
	for _, item := range []decide.Item{total.Select("show:1"), fold.Select("show:1")} {
		refusing := decide.Decider[string, string]{
			Name: "refusing", Version: "1", Query: func(string) []decide.Item { return []decide.Item{item} },
			Decide: func(string, []decide.State) ([]dcb.Event, string, error) { return nil, "sold out", nil },
		}
		for _, key := range []string{"", "command"} {
			assertCode(t, dcb.CodeReadOnly, getError(decide.RunCommand(ctx, c.Client, refusing, key, "buy")))
		}
	}

	known, err := c.LookupKey(ctx, dcb.KeyRequest{IdempotencyKey: "known0"})
	require.NoError(t, err)
	require.Equal(t, newPurchase("known0").Receipt, known.Receipt)
	require.Equal(t, head, c.getState().Head)
}

func TestStandbyRefusesWhatItsLagCouldFalsify(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	source.addPurchases("known", 1)
	follower := startStandby(t, source.clientConfig.Endpoints)
	follower.requireSameLog(source)
	requireReadOnly(t, follower)

	config := follower.clientConfig
	config.DisableRetries = true
	direct, err := client.Connect(t.Context(), config)
	require.NoError(t, err)
	defer direct.Close()
	assertCode(t, dcb.CodeUnavailable, getError(direct.Read(t.Context(), dcb.ReadRequest{After: 3, ClusterID: source.ClusterID()})))
}

func TestErasedBytesLeaveTheStandby(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	follower := startStandby(t, source.clientConfig.Endpoints)
	erased, secrets := newPurchase("erased"), []string{residue.NewSecret(), residue.NewSecret()}
	erased.Events[0].Data, erased.Receipt.Result = []byte(secrets[0]), []byte(secrets[1])
	require.NoError(t, getError(source.Append(t.Context(), erased)))
	follower.requireSameLog(source)
	countSecrets := func() int {
		paths, err := residue.FindSecrets(follower.config.DataDirectory)
		require.NoError(t, err)
		return len(paths)
	}
	require.Equal(t, len(secrets), countSecrets())

	require.NoError(t, getError(source.Erase(t.Context(), dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"customer:erased"}}}}, Confirm: true})))
	follower.requireSameLog(source)
	require.True(t, follower.readLog()[0].Erased)
	waitUntil(t, "no file of the standby has a secret", func() bool { return countSecrets() == 0 })
}

func (c *testCluster) writeBackup() (path string) {
	path = c.t.TempDir()
	require.NoError(c.t, getError((&backup.Store{Client: c.Client}).WriteBackup(c.t.Context(), path)))
	return path
}

func (c *testCluster) restoreBackup(path string) {
	require.NoError(c.t, getError((&backup.Store{Client: c.Client}).RestoreBackup(c.t.Context(), path, backup.RestoreOptions{})))
}

// replaceByRestore puts a new cluster at the addresses of c.
func (c *testCluster) replaceByRestore(path string) {
	c.stopNode()
	c.config.DataDirectory = c.t.TempDir()
	c.startNode()
	c.restoreBackup(path)
}

func TestStartAcceptsOnlyAPrefixOfTheSource(t *testing.T) {
	t.Parallel()
	source, other, restored := startCluster(t), startCluster(t), startCluster(t)
	source.addPurchases("early", 10)
	other.addPurchases("early", 1)
	require.ErrorContains(t, other.followSource(source.getLink()), "start the standby on an empty cluster")
	require.ErrorContains(t, source.followSource(source.getLink()), "both lead to cluster")
	other.addPurchases("late", 1)

	restored.restoreBackup(source.writeBackup())
	source.addPurchases("late", 10)
	require.NoError(t, restored.followSource(source.getLink()))
	restored.requireSameLog(source)
	require.ErrorContains(t, restored.followSource(other.getLink()), "start the standby on an empty cluster")

	// The sequencer repeats the check, since a client may append after that of the command.
	request := &tagstorev1.ChangeStandbyStateRequest{
		Action: tagstorev1.ChangeStandbyStateRequest_ACTION_FOLLOW, ClusterId: source.ClusterID(), SourceHead: 40, Link: &tagstorev1.SourceLink{Endpoints: source.clientConfig.Endpoints},
	}
	require.Nil(t, other.changeState(request).Standby)

	copied := startCluster(t)
	copied.restoreBackup(restored.writeBackup())
	copied.requireSameLog(source)
}

func TestStandbyFollowsARestoredSourceOnlyIfThatHasAllItsEvents(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	follower, firstID := startStandby(t, source.clientConfig.Endpoints), source.ClusterID()
	source.addPurchases("first", 10)
	follower.requireSameLog(source)
	source.replaceByRestore(source.writeBackup())
	source.addPurchases("second", 10)
	follower.requireSameLog(source)
	require.Equal(t, source.ClusterID(), follower.getState().Standby.SourceId)
	assertCode(t, dcb.CodeClusterChanged, getError(follower.receiveUpdate(fmt.Sprint("22@", firstID))))

	path := source.writeBackup()
	source.addPurchases("lost", 1)
	follower.requireSameLog(source)
	expected := follower.readLog()
	source.replaceByRestore(path)
	source.addPurchases("third", 10)
	follower.waitForProblem("through position 40, and the standby through position 42")
	require.ErrorContains(t, getError(follower.promote(standby.PromoteOptions{})), "nothing has changed")
	source.addPurchases("writable", 1)

	promotion, err := follower.promote(standby.PromoteOptions{AcceptsDataLoss: true})
	require.NoError(t, err)
	require.Equal(t, standby.Promotion{ClusterID: follower.ClusterID(), ForkPosition: 42, SourceHead: 62}, promotion)
	require.Equal(t, expected, follower.readLog())
	assertCode(t, dcb.CodeReadOnly, getError(source.Append(t.Context(), newPurchase("refused"))))
}

func TestStandbyStopsAtASourceThatReturnsWithOlderDisks(t *testing.T) {
	t.Parallel()
	source, oldDisk := startCluster(t), t.TempDir()
	link := source.startLink()
	follower := startStandby(t, link.Addresses)
	source.addPurchases("kept", 10)
	source.stopNode()
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(source.config.DataDirectory)))
	source.startNode()
	source.addPurchases("lost", 1)
	follower.requireSameLog(source)

	link.Cut()
	source.stopNode()
	source.config.DataDirectory = oldDisk
	source.startNode()
	source.addPurchases("other", 10)
	follower.waitForProblem("does not follow its source")
	link.Heal()
	follower.waitForProblem("the appends at position 21 differ")
	require.EqualValues(t, 22, follower.getState().Head)
}

func TestFormerTokensLeaveTheDisk(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t), t.TempDir()
	follower, link := startConfiguredCluster(t, node.NewStandaloneConfig(directory), client.Config{}), source.getLink()
	isStored := func(token string) (isFound bool) {
		require.NoError(t, filepath.WalkDir(directory, func(path string, _ os.DirEntry, _ error) error {
			content, _ := os.ReadFile(path) // Directories and replaced files have none.
			isFound = isFound || strings.Contains(string(content), token)
			return nil
		}))
		return isFound
	}
	for _, link.Token = range []string{"the-first-token", "the-second-token"} {
		require.NoError(t, follower.followSource(link))
		waitUntil(t, "the token is on the disk", func() bool { return isStored(link.Token) })
	}
	waitUntil(t, "the replaced token has left the disk", func() bool { return !isStored("the-first-token") })
	require.NoError(t, getError(follower.promote(standby.PromoteOptions{})))
	waitUntil(t, "the last token has left the disk", func() bool { return !isStored(link.Token) })
}

func TestStandbyUsesTLSAndATokenThatNoResponseHas(t *testing.T) {
	t.Parallel()
	const backupToken, adminToken = "the-token-of-the-standby", "the-token-of-the-operator"
	directory, config := t.TempDir(), node.NewStandaloneConfig(t.TempDir())
	authority, err := certificates.OpenAuthority(directory)
	require.NoError(t, err)
	require.NoError(t, authority.IssueNodeCertificate([]string{"127.0.0.1"}))
	config.TLSCertificateFile, config.TLSKeyFile = filepath.Join(directory, "127.0.0.1.crt"), filepath.Join(directory, "127.0.0.1.key")
	config.TLSAuthorityFile, config.TokensFile = filepath.Join(directory, "ca.crt"), filepath.Join(directory, "tokens.yaml")
	require.NoError(t, os.WriteFile(config.TokensFile, fmt.Appendf(nil, "[{name: standby, rights: backup, secret: %s}, {name: operator, rights: admin, secret: %s}]", backupToken, adminToken), 0o600))
	encoded, err := os.ReadFile(config.TLSAuthorityFile)
	require.NoError(t, err)
	pool := x509.NewCertPool()
	require.True(t, pool.AppendCertsFromPEM(encoded))
	source, follower := startConfiguredCluster(t, config, client.Config{Token: adminToken, TLS: &tls.Config{RootCAs: pool}}), startCluster(t)
	source.addPurchases("early", 10)

	link := protocol.SourceLink{Endpoints: source.clientConfig.Endpoints, UsesTLS: true, Authority: string(encoded)}
	assertCode(t, dcb.CodeUnauthenticated, follower.followSource(link))
	link.Token = backupToken
	require.NoError(t, follower.followSource(link))
	follower.requireSameLog(source)
	require.NotContains(t, fmt.Sprint(follower.getState(), *follower.node.GetStatus().Standby), backupToken)

	assertCode(t, dcb.CodePermissionDenied, getError(follower.promote(standby.PromoteOptions{Link: protocol.SourceLink{Token: backupToken}, AcceptsDataLoss: true})))
	promotion, err := follower.promote(standby.PromoteOptions{Link: protocol.SourceLink{Token: adminToken}})
	require.NoError(t, err)
	require.True(t, promotion.IsComplete)
}
