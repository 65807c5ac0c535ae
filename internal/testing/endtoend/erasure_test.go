package endtoend

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
	"github.com/wildgate/tagstore/internal/testing/residue"
	"github.com/wildgate/tagstore/internal/testing/verify"
)

// newPurchase has a secret in its data, its metadata and its result.
func newPurchase(customer string, number int) (request dcb.AppendRequest, secrets []string) {
	secrets = []string{residue.NewSecret(), residue.NewSecret(), residue.NewSecret()}
	return dcb.AppendRequest{IdempotencyKey: formatName(customer, number), Receipt: dcb.Receipt{Result: []byte(secrets[2]), CommandHash: 1}, Events: []dcb.Event{
		{Type: "SeatTaken", Tags: []string{formatName("seat", number)}, Data: []byte("kept")},
		{
			Type: "Purchased", Tags: []string{customer, formatName("show", number%3)}, Quantity: new(int64(2)),
			Data: []byte(strings.Repeat(secrets[0], 8)), Metadata: map[string]string{"email": secrets[1]},
		},
	}}, secrets
}

// With five nodes, the partitions of a key and of each tag have different replicas.
func TestErasedBytesLeaveEveryDiskIncludingAnOldOne(t *testing.T) {
	t.Parallel()
	const purchaseCount, oldNode = 20, 4
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 5, PartitionCount: 16})
	store, ctx := connectToNode(t, cluster, 0), t.Context()
	var requests []dcb.AppendRequest
	var erasedSecrets, keptSecrets []string
	for number := range purchaseCount {
		erased, secrets := newPurchase("customer:1", number)
		kept, otherSecrets := newPurchase("customer:2", number)
		requests, erasedSecrets, keptSecrets = append(requests, erased, kept), append(erasedSecrets, secrets...), append(keptSecrets, otherSecrets...)
	}
	results, errs := sendConcurrently(ctx, []*client.Client{store}, requests)
	require.Equal(t, make([]error, len(errs)), errs)
	// The nodes store this attempt, although it never commits.
	refused, secrets := newPurchase("customer:1", purchaseCount)
	erasedSecrets, refused.Condition = append(erasedSecrets, secrets...), &dcb.AppendCondition{FailIfEventsMatch: newTagQuery("customer:1")}
	_, err := store.Append(ctx, refused)
	require.Equal(t, dcb.CodeConflict, dcb.GetCode(err))

	var directories []string
	for _, node := range cluster.Nodes() {
		directories = append(directories, node.DataDirectory)
	}
	countFound := func(secrets []string, directories ...string) int {
		paths, err := residue.FindSecrets(directories...)
		require.NoError(t, err)
		return len(slices.DeleteFunc(slices.Clone(secrets), func(secret string) bool { return paths[secret] == "" }))
	}
	require.Equal(t, len(erasedSecrets), countFound(erasedSecrets, directories...))
	oldDisk := t.TempDir()
	requireNoError(t, cluster.StopNode(oldNode))
	requireNoError(t, os.CopyFS(oldDisk, os.DirFS(directories[oldNode])))
	require.Positive(t, countFound(erasedSecrets, oldDisk))
	restartNodes(t, cluster, oldNode)

	runErase := func(flags ...string) string {
		output, err := exec.Command(clustertest.BuildBinary(t), append([]string{"erase", "--endpoints", cluster.GRPCEndpoints()[0], "--tag", "customer:1"}, flags...)...).Output()
		require.NoError(t, err)
		return string(output)
	}
	const head = 4 * purchaseCount
	const resultFormat = `{"position":%d,"eventCount":%d,"alreadyErasedCount":%d}`
	require.JSONEq(t, fmt.Sprintf(resultFormat, head, purchaseCount, 0), runErase())
	require.JSONEq(t, fmt.Sprintf(resultFormat, head+purchaseCount, purchaseCount, 0), runErase("--yes"))
	require.JSONEq(t, fmt.Sprintf(resultFormat, head+purchaseCount, 0, purchaseCount), runErase("--yes"))

	requireErasure := func(store *client.Client) {
		for _, query := range []dcb.Query{{}, newTagQuery("customer:1", "customer:2"), newTagQuery("show:0", "show:1", "show:2"), {Items: []dcb.QueryItem{{Types: []string{"Purchased"}}}}} {
			page, err := store.Read(ctx, dcb.ReadRequest{Query: query, Before: head + 1})
			require.NoError(t, err)
			erasedCount := 0
			for _, event := range page.Events {
				require.Equal(t, slices.Contains(event.Tags, "customer:1"), event.Erased)
				if require.Equal(t, event.Erased, len(event.Data)+len(event.Metadata) == 0); event.Erased {
					erasedCount++
				}
			}
			require.Equal(t, purchaseCount, erasedCount)
		}
		for index, request := range requests {
			status, err := store.LookupKey(ctx, dcb.KeyRequest{IdempotencyKey: request.IdempotencyKey})
			require.NoError(t, err)
			require.Equal(t, []dcb.Receipt{{IsErased: true}, request.Receipt}[index%2], status.Receipt)
		}
		totals, err := store.Count(ctx, dcb.CountRequest{Items: []dcb.QueryItem{{Tags: []string{"customer:1"}}, {Types: []string{"Purchased"}}}})
		require.NoError(t, err)
		require.Equal(t, []dcb.Total{{Count: purchaseCount, Quantity: 2 * purchaseCount}, {Count: 2 * purchaseCount, Quantity: 4 * purchaseCount}}, totals.Totals)
	}
	requireErasure(store)
	waitUntil(t, "no file has erased bytes", func() bool { return countFound(erasedSecrets, directories...) == 0 })

	requireNoError(t, cluster.StopNode(oldNode))
	requireNoError(t, os.RemoveAll(directories[oldNode]))
	requireNoError(t, os.CopyFS(directories[oldNode], os.DirFS(oldDisk)))
	restartNodes(t, cluster, oldNode)
	// Some partitions now need the old disk for their quorum.
	requireNoError(t, cluster.KillNode(1))
	requireErasure(connectToNode(t, cluster, oldNode))
	waitUntil(t, "the old disk has no erased bytes", func() bool { return countFound(erasedSecrets, directories...) == 0 })
	require.Equal(t, len(keptSecrets), countFound(keptSecrets, directories...))
	requireErasure(store)

	repeated, err := store.Append(ctx, requests[0])
	require.NoError(t, err)
	require.Equal(t, dcb.AppendResult{FirstPosition: results[0].FirstPosition, LastPosition: results[0].LastPosition, Duplicate: true}, repeated)
}

func TestErasuresHoldUnderLoad(t *testing.T) {
	for name, schedule := range map[string][]verify.Fault{
		"kills":                        slices.Concat(buildFaults("kill", 0, 1), buildFaults("kill-all", 0, 0)),
		"old copies and an empty disk": slices.Concat(buildFaults("old-copy", 0, 1), buildFaults("wipe", 2)),
		"flipped bits":                 slices.Concat(buildFaults("restart", 0), buildFaults("bit-flip", 0, 1)),
		"add a node, drain the leader": buildLeaderFaults("add", "drain", "isolate"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Positive(t, runFaults(t, verify.Config{Schedule: schedule, Erases: true}).ErasureCount)
		})
	}
}

func TestErasureWithoutMatchesRemovesARefusedAppend(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	store := connectToNode(t, cluster, 0)
	refused, secrets := newPurchase("customer:1", 0)
	_, err := store.Append(t.Context(), dcb.AppendRequest{Events: refused.Events[:1]})
	require.NoError(t, err)
	refused.Condition = &dcb.AppendCondition{FailIfEventsMatch: newTagQuery(refused.Events[0].Tags[0])}
	_, err = store.Append(t.Context(), refused)
	require.Equal(t, dcb.CodeConflict, dcb.GetCode(err))
	hasSecret := func() bool {
		// A file may disappear during the search.
		paths, err := residue.FindSecrets(cluster.Nodes()[0].DataDirectory)
		return err != nil || paths[secrets[0]] != ""
	}
	waitUntil(t, "a file has the refused append", hasSecret)
	result, err := store.Erase(t.Context(), dcb.EraseRequest{Query: newTagQuery("customer:1"), Confirm: true})
	require.NoError(t, err)
	require.Equal(t, dcb.EraseResult{Position: 1}, result)
	waitUntil(t, "no file has the refused append", func() bool { return !hasSecret() })
}

func TestNodeThatLosesTheStorageRoleRemovesItsEvents(t *testing.T) {
	t.Parallel()
	const formerNode = 3
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 4, PartitionCount: 4})
	store := connectToNode(t, cluster, 0)
	for number := range 10 {
		request, _ := newPurchase("customer:1", number)
		_, err := store.Append(t.Context(), request)
		require.NoError(t, err)
	}
	hasSecrets := func() bool {
		paths, err := residue.FindSecrets(cluster.Nodes()[formerNode].DataDirectory)
		return err != nil || len(paths) > 0
	}
	waitUntil(t, "the node stores events", hasSecrets)
	cluster.SetArguments(formerNode, "--roles", "gateway,sequencer")
	restartNodes(t, cluster, formerNode)
	waitUntil(t, "the node has removed its events", func() bool { return !hasSecrets() })
	page, err := store.Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	require.Len(t, page.Events, 20)
}
