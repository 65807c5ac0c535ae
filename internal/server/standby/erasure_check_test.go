package standby_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/backup"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/node"
	"github.com/wildgate/tagstore/internal/server/standby"
	"github.com/wildgate/tagstore/internal/testing/residue"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func (c *testCluster) eraseTag(tag string) {
	require.NoError(c.t, getError(c.Erase(c.t.Context(), dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{tag}}}}, Confirm: true})))
}

// startStandbyWithLostTombstones restores into restored the positions 1 to 6, of which 3 and 5 are erased. The result has their data.
func startStandbyWithLostTombstones(t *testing.T, restored *testCluster, isComplete bool) *testCluster {
	source := startCluster(t)
	link := source.startLink()
	follower := startStandby(t, link.Addresses)
	for _, prefix := range []string{"kept", "first", "second"} {
		source.addPurchases(prefix, 1)
	}
	follower.requireSameLog(source)
	link.Cut()
	source.eraseTag("customer:first0")
	source.eraseTag("customer:second0")
	require.NoError(t, getError((&backup.Store{Client: restored.Client}).RestoreBackup(t.Context(), source.writeBackup(), backup.RestoreOptions{Through: 6, IsComplete: isComplete})))
	return follower
}

// requireTombstones waits until c has copied one tombstone for each of the positions 3 and 5 from source, whose head is then expectedHead.
func (c *testCluster) requireTombstones(source *testCluster, expectedHead uint64) {
	c.t.Helper()
	waitUntil(c.t, "the standby has the tombstones", func() bool { return c.getState().Head >= expectedHead })
	c.requireSameLog(source)
	var erasedPositions []uint64
	events := c.readLog()
	for _, event := range events {
		if event.Erased {
			erasedPositions = append(erasedPositions, event.Position)
		}
	}
	require.Equal(c.t, []uint64{3, 5}, erasedPositions)
	require.Len(c.t, events, int(expectedHead))
}

func TestStandbyErasesAnEventThatOnlyItsRestoredSourceHasErased(t *testing.T) {
	t.Parallel()
	const backupToken, adminToken = "the-token-of-the-standby", "the-token-of-the-operator"
	for _, isComplete := range []bool{false, true} {
		config := node.NewStandaloneConfig(t.TempDir())
		config.TokensFile = filepath.Join(t.TempDir(), "tokens.yaml")
		require.NoError(t, os.WriteFile(config.TokensFile, fmt.Appendf(nil, "[{name: standby, rights: backup, secret: %s}, {name: operator, rights: admin, secret: %s}]", backupToken, adminToken), 0o600))
		restored := startConfiguredCluster(t, config, client.Config{Token: adminToken})
		follower := startStandbyWithLostTombstones(t, restored, isComplete)
		// An intact event with the type and tags of an erased one must stay.
		require.NoError(t, getError(restored.Append(t.Context(), dcb.AppendRequest{Events: newPurchase("first0").Events[:1]})))
		require.NoError(t, follower.followSource(protocol.SourceLink{Endpoints: restored.clientConfig.Endpoints, Token: backupToken}))
		follower.requireTombstones(restored, 9)

		everyPurchase := dcb.Query{Items: []dcb.QueryItem{{Types: []string{"Purchased"}}}}
		require.NoError(t, standby.RequestTombstones(t.Context(), &protocol.Standby{Link: protocol.SourceLink{Endpoints: restored.clientConfig.Endpoints, Token: backupToken}}, everyPurchase))
		follower.requireTombstones(restored, 9)
	}
}

func TestChainedStandbyGetsTheTombstonesFromTheWritableCluster(t *testing.T) {
	t.Parallel()
	restored := startCluster(t)
	follower := startStandbyWithLostTombstones(t, restored, false)
	middle := startStandby(t, restored.clientConfig.Endpoints)
	middle.requireSameLog(restored)
	require.NoError(t, follower.followSource(middle.getLink()))
	follower.requireTombstones(restored, 8)

	page, err := restored.getService().ReadAppends(t.Context(), &tagstorev1.ReadAppendsRequest{Through: 6, OmitsIntactAppends: true})
	require.NoError(t, err)
	require.Len(t, page.Appends, 2)
	require.EqualValues(t, 6, page.Covered)
}

func TestStandbyReportsAnEventWhoseTombstoneItsSourceCannotAppend(t *testing.T) {
	t.Parallel()
	restored := startCluster(t)
	follower := startStandbyWithLostTombstones(t, restored, false)
	setSuccessor := func(clusterID string) {
		restored.changeState(&tagstorev1.ChangeStandbyStateRequest{
			ExpectedVersion: restored.getState().Version, Action: tagstorev1.ChangeStandbyStateRequest_ACTION_SET_SUCCESSOR, ClusterId: clusterID,
		})
	}
	setSuccessor("another")
	require.NoError(t, follower.followSource(restored.getLink()))
	follower.waitForProblem("the event at position 3,")
	follower.stopNode()
	follower.startNode()
	follower.waitForProblem("the event at position 3,")
	setSuccessor("")
	follower.requireTombstones(restored, 8)
	waitUntil(t, "the standby has no problem", func() bool { return !follower.hasProblem("tombstone") })
}

func TestPromotionDoesNotOvertakeTheComparisonOfErasures(t *testing.T) {
	t.Parallel()
	restored := startCluster(t)
	follower := startStandbyWithLostTombstones(t, restored, false)
	// The standby's own comparison cannot start before the link is healed.
	link, source := restored.startLink(), restored.getState()
	link.Cut()
	follower.changeState(&tagstorev1.ChangeStandbyStateRequest{
		ExpectedVersion: follower.getState().Version, Action: tagstorev1.ChangeStandbyStateRequest_ACTION_FOLLOW,
		ClusterId: source.ClusterId, SourceHead: source.Head, Histories: source.Histories, Link: &tagstorev1.SourceLink{Endpoints: link.Addresses},
	})
	promotion, err := follower.promote(standby.PromoteOptions{Link: restored.getLink(), OnProgress: func(uint64, uint64) { link.Heal() }})
	require.NoError(t, err)
	require.True(t, promotion.IsComplete)
	follower.requireTombstones(restored, 8)
}

func TestErasureWithoutMatchesPurgesAStandby(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	follower := startStandby(t, source.clientConfig.Endpoints)
	secret := residue.NewSecret()
	isStored := func() bool {
		paths, err := residue.FindSecrets(follower.config.DataDirectory)
		require.NoError(t, err)
		return paths[secret] != ""
	}
	// A copy whose position is not the next one is stored, and never commits.
	stream, err := follower.getService().WriteAppends(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&tagstorev1.AppendBatch{RestoreVersion: follower.getState().Version, Appends: []*tagstorev1.StoredAppend{{
		IdempotencyKey: "lost", Position: 2, TimestampUnixMicros: 1, Events: []*tagstorev1.Event{{Type: "Registered", Tags: []string{"customer:1"}, Data: []byte(secret)}},
	}}}))
	for err == nil {
		_, err = stream.Recv()
	}
	waitUntil(t, "the standby stores the copy", isStored)

	source.eraseTag("customer:1")
	waitUntil(t, "the standby has removed the copy", func() bool { return !isStored() })
	assertCode(t, dcb.CodeReadOnly, getError(follower.Erase(t.Context(), dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"customer:1"}}}}, Confirm: true})))
}

func (c *testCluster) hasProblem(text string) bool {
	return strings.Contains(fmt.Sprint(c.node.GetStatus().Problems), text)
}
