package standby_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/backup"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func (c *testCluster) eraseTag(tag string) {
	require.NoError(c.t, getError(c.Erase(c.t.Context(), dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{tag}}}}, Confirm: true})))
}

func TestStandbyReportsAnEventThatOnlyItsRestoredSourceHasErased(t *testing.T) {
	t.Parallel()
	source, restored := startCluster(t), startCluster(t)
	link := source.startLink()
	follower := startStandby(t, link.Addresses)
	for _, prefix := range []string{"kept", "first", "second"} {
		source.addPurchases(prefix, 1)
	}
	follower.requireSameLog(source)
	link.Cut()
	source.eraseTag("customer:first0")
	source.eraseTag("customer:second0")
	require.NoError(t, getError((&backup.Store{Client: restored.Client}).RestoreBackup(t.Context(), source.writeBackup(), backup.RestoreOptions{Through: 6})))
	require.NoError(t, follower.followSource(restored.getLink()))

	follower.waitForProblem("the event at position 3,")
	served, err := follower.Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	if !served.Events[2].Erased {
		err = errors.New("the standby serves the erased data")
	}
	knownbug.Expect(t, "serves the erased data", err)
	follower.stopNode()
	follower.startNode()
	follower.waitForProblem("the event at position 3,")
	restored.eraseTag("customer:first0")
	follower.waitForProblem("the event at position 5,")
	restored.eraseTag("customer:second0")
	follower.requireSameLog(restored)
	waitUntil(t, "the standby has no problem", func() bool { return !follower.hasProblem("tombstone") })

	page, err := restored.getService().ReadAppends(t.Context(), &tagstorev1.ReadAppendsRequest{Through: 6, OmitsIntactAppends: true})
	require.NoError(t, err)
	require.Len(t, page.Appends, 2)
	require.EqualValues(t, 6, page.Covered)
}

func (c *testCluster) hasProblem(text string) bool {
	return strings.Contains(fmt.Sprint(c.node.GetStatus().Problems), text)
}
