package backup

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A forked node is restored through forkPosition, and has grown to keptPosition.
const forkPosition, keptPosition = 8, 9

var showQuery = dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"show"}}}}

// forkedNode continues the history sourceID.
type forkedNode struct {
	*restartableNode
	sourceID, clusterID string
}

func startForkedNode(t *testing.T, options RestoreOptions) forkedNode {
	source, path, forked := startStore(t), t.TempDir(), startRestartableNode(t)
	_, err := source.Client.Append(t.Context(), *apitest.NewAppend(forkPosition, "show"))
	require.NoError(t, err)
	writeTestBackup(t, source, path)
	_, err = forked.RestoreBackup(t.Context(), path, options)
	require.NoError(t, err)
	require.NoError(t, forked.running.Stop())
	forked.startNode()
	_, err = forked.Client.Append(t.Context(), newSale(forkPosition, source.Client.ClusterID()))
	require.NoError(t, err, "both histories have this position")
	return forkedNode{forked, source.Client.ClusterID(), forked.Client.ClusterID()}
}

func (n forkedNode) connectClient(t *testing.T, config client.Config) *client.Client {
	return apitest.Connect(t, config, n.running.Info().GRPCAddress)
}

func newSale(after uint64, clusterID string) dcb.AppendRequest {
	sale := apitest.NewAppend(1, "show")
	sale.Condition = &dcb.AppendCondition{FailIfEventsMatch: showQuery, After: after, ClusterID: clusterID}
	return *sale
}

func getFirstUpdate(t *testing.T, store *client.Client, request dcb.SubscribeRequest) (dcb.Update, error) {
	for update, err := range store.Subscribe(t.Context(), request) {
		return update, err
	}
	return dcb.Update{}, errors.New("the subscription has ended")
}

func TestEveryInterfaceChecksAPositionAgainstItsHistory(t *testing.T) {
	forked := startForkedNode(t, RestoreOptions{})
	store, ctx := forked.connectClient(t, client.Config{}), t.Context()
	connection, err := grpc.NewClient(forked.running.Info().GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	// Client libraries send this header with every position, so it must not make one valid.
	header := http.Header{dcb.ClusterIDHeader: {forked.clusterID}}
	pinnedContext := metadata.AppendToOutgoingContext(ctx, dcb.ClusterIDHeader, forked.clusterID)
	// Positions that the client has received must not make an equal number valid either.
	page, err := store.Read(ctx, dcb.ReadRequest{Query: showQuery})
	require.NoError(t, err)
	require.EqualValues(t, keptPosition, page.Position)

	item, events := dcb.QueryItem{Tags: []string{"seat"}}, apitest.NewAppend(1, "other").Events
	query := dcb.Query{Items: []dcb.QueryItem{item}}
	for _, test := range []struct {
		position           uint64
		clusterID, refusal string
	}{
		{0, "", ""},
		{forkPosition, forked.sourceID, ""},
		{keptPosition, forked.clusterID, ""},
		{1, "", "is the bare position 1,"},
		{keptPosition, "", "is the bare position 9,"},
		{keptPosition, forked.sourceID, "only through position 8"},
		{1, "unrelated", "not among the histories"},
	} {
		position, clusterID := test.position, test.clusterID
		check := func(_ any, err error) {
			t.Helper()
			if test.refusal == "" {
				require.NoError(t, err, test)
			} else {
				require.ErrorContains(t, err, test.refusal, test)
			}
		}
		conditional := dcb.AppendRequest{Events: events, Condition: &dcb.AppendCondition{FailIfEventsMatch: query, After: position, ClusterID: clusterID}}
		check(store.Append(ctx, conditional))
		check(tagstorev1.NewEventStoreClient(connection).Append(pinnedContext, tagstorev1.FromAppendRequest(&conditional)))
		check(store.Append(ctx, dcb.AppendRequest{Events: events, Limits: []dcb.Limit{{Item: item, After: position, ClusterID: clusterID, MaxCount: new(uint64(1))}}}))
		for _, request := range []dcb.ReadRequest{{After: position}, {ItemAfter: []uint64{position}}, {Before: position + 1}, {Head: position}} {
			request.Query, request.ClusterID = query, clusterID
			check(store.Read(ctx, request))
			check(store.ReadPageAtAnyGateway(ctx, request))
		}
		check(store.Count(ctx, dcb.CountRequest{Items: query.Items, After: position, ClusterID: clusterID}))
		if clusterID == "" {
			check(getFirstUpdate(t, store, dcb.SubscribeRequest{After: position}))
			check((&Store{Client: store}).ExportLines(ctx, io.Discard, position))
		} else {
			check(getFirstUpdate(t, store, dcb.SubscribeRequest{Cursor: fmt.Sprintf("%d@%s", position, clusterID)}))
		}

		bound := fmt.Sprintf(`"after":%d,"clusterId":%q`, position, clusterID)
		appendBody := `{"events":[{"type":"T"}],"condition":{"failIfEventsMatch":{"items":[{"tags":["seat"]}]},` + bound + `}}`
		for route, body := range map[string]string{
			"append": appendBody, "batch": `{"append":` + appendBody + `}`, "read": `{` + bound + `}`, "count": `{"items":[{"tags":["seat"]}],` + bound + `}`,
		} {
			var err error
			if response := forked.postRequest(route, body, header); strings.Contains(response, `"error"`) {
				err = errors.New(response)
			}
			check(nil, err)
		}
	}
}

func TestReturnedPositionsWorkAfterARestore(t *testing.T) {
	forked := startForkedNode(t, RestoreOptions{})
	store, ctx := forked.Client, t.Context()
	counted, err := store.Count(ctx, dcb.CountRequest{Items: showQuery.Items})
	require.NoError(t, err)
	const largeEventCount = 12
	head := counted.Position
	for range largeEventCount {
		sale := newSale(head, counted.ClusterID)
		sale.Events[0].Data = make([]byte, 1<<20)
		result, err := store.Append(ctx, sale)
		require.NoError(t, err)
		head = result.LastPosition
	}
	// Each read has several pages, whose bounds lie beyond the fork.
	for _, request := range []dcb.ReadRequest{{}, {Backwards: true}, {After: 1, ClusterID: forked.sourceID}} {
		page, err := store.Read(ctx, request)
		require.NoError(t, err)
		require.Len(t, page.Events, int(head-request.After))
	}

	sale := newSale(forkPosition, forked.sourceID)
	sale.ReturnMissedEvents = true
	_, err = store.Append(ctx, sale)
	missed := dcb.ConvertError(err).Missed
	require.True(t, missed.HasMore)
	page, err := store.Read(ctx, dcb.ReadRequest{Query: showQuery, ClusterID: forked.sourceID}.ContinueAfter(missed))
	require.NoError(t, err)
	_, err = store.Append(ctx, newSale(page.Position, page.ClusterID))
	require.NoError(t, err)

	configured := forked.connectClient(t, client.Config{ClusterID: forked.clusterID})
	update, err := getFirstUpdate(t, configured, dcb.SubscribeRequest{After: head})
	require.NoError(t, err)
	_, err = configured.Append(ctx, newSale(update.Position, ""))
	require.NoError(t, err)
}

func TestGroupResumesFromCursorsOfTwoHistories(t *testing.T) {
	forked := startForkedNode(t, RestoreOptions{})
	joinCursors := func(sourcePosition uint64) string {
		const memberFormat = "%d@%s.%d.2.c2hvdw" // The tag prefix is "show".
		group := dcb.Group{TagPrefix: "show", MemberCount: 2}
		member := group.FindMember([]string{"show"})
		return fmt.Sprintf(memberFormat+","+memberFormat, keptPosition, forked.clusterID, 1-member, sourcePosition, forked.sourceID, member)
	}
	update, err := getFirstUpdate(t, forked.Client, dcb.SubscribeRequest{Cursor: joinCursors(forkPosition)})
	require.NoError(t, err)
	require.Len(t, update.Events, 1)
	require.Equal(t, forked.Client.NewCursor(keptPosition), update.Cursor)
	_, err = getFirstUpdate(t, forked.Client, dcb.SubscribeRequest{Cursor: joinCursors(keptPosition)})
	require.Equal(t, dcb.CodeClusterChanged, dcb.GetCode(err))
}

func TestCompleteRestoreKeepsBarePositions(t *testing.T) {
	forked := startForkedNode(t, RestoreOptions{IsComplete: true})
	require.JSONEq(t, `{"events":[],"position":9}`, forked.postRequest("read", `{"after":9}`, nil))
}

// See journal/bug-bare-position-on-replaced-cluster.md.
func TestKnownBugEmptyReplacementAcceptsABareLostPosition(t *testing.T) {
	lost, replacement := startStore(t), startStore(t)
	appendShowEvents(t, lost, 3)
	page, err := lost.Client.Read(t.Context(), dcb.ReadRequest{Query: showQuery})
	require.NoError(t, err)
	appendShowEvents(t, replacement, 3)
	var checkError error
	if _, err := replacement.Client.Append(t.Context(), newSale(page.Position, "")); err == nil {
		checkError = errors.New("the append has committed, although its caller has read none of the matching events")
	}
	knownbug.Expect(t, "the append has committed", checkError)
}

func TestLostPositionIsRefusedByAnEmptyReplacement(t *testing.T) {
	lost, replacement := startStore(t), startStore(t)
	appendShowEvents(t, lost, 3)
	page, err := lost.Client.Read(t.Context(), dcb.ReadRequest{Query: showQuery})
	require.NoError(t, err)
	appendShowEvents(t, replacement, 3)
	_, err = replacement.Client.Append(t.Context(), newSale(page.Position, page.ClusterID))
	require.Equal(t, dcb.CodeClusterChanged, dcb.GetCode(err))
}

func TestLostPositionOfAnEarlierRestoreOfTheBackupIsRefused(t *testing.T) {
	source, lost, replacement, path := startStore(t), startStore(t), startStore(t), t.TempDir()
	appendShowEvents(t, source, 3)
	appendShowEvents(t, source, 3)
	writeTestBackup(t, source, path)
	restoreTestBackup(t, lost, path, RestoreOptions{Through: 3})
	appendShowEvents(t, lost, 3)
	page, err := lost.Client.Read(t.Context(), dcb.ReadRequest{Query: showQuery})
	require.NoError(t, err)
	restoreTestBackup(t, replacement, path, RestoreOptions{})
	for clusterID, expected := range map[string]dcb.Code{"": dcb.CodeInvalidArgument, page.ClusterID: dcb.CodeClusterChanged} {
		_, err = replacement.Client.Append(t.Context(), newSale(page.Position, clusterID))
		require.Equal(t, expected, dcb.GetCode(err))
	}
}

// An earlier release's command would end its restore without a list.
func TestRestoreWithoutHistoriesIsRefusedBeforeItBegins(t *testing.T) {
	write, err := startStore(t).newExclusiveWrite(t.Context())
	require.NoError(t, err)
	require.ErrorContains(t, write.changeState(t.Context(), 1, nil), "histories is missing")
}
