package endtoend

import (
	"slices"
	"testing"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

const raceRoundCount = 100

func TestOneOfTwoConflictingAppendsCommits(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 5})
	stores := []*client.Client{connectToNode(t, cluster, 0), connectToNode(t, cluster, 1)}
	for name, tags := range map[string]struct{ read, written [2]string }{
		"last seat":  {read: [2]string{"seat", "seat"}, written: [2]string{"seat", "seat"}},
		"write skew": {read: [2]string{"left", "right"}, written: [2]string{"right", "left"}},
	} {
		t.Run(name, func(t *testing.T) {
			for round := range raceRoundCount {
				requests := make([]dcb.AppendRequest, len(stores))
				for index, store := range stores {
					query := newTagQuery(formatName(tags.read[index], round))
					page, err := store.Read(t.Context(), dcb.ReadRequest{Query: query})
					requireNoError(t, err)
					requests[index] = newAppend(formatName(name, 2*round+index), formatName(tags.written[index], round))
					requests[index].Condition = &dcb.AppendCondition{FailIfEventsMatch: query, After: page.Position}
				}
				requireOneCommit(t, stores, requests)
			}
		})
	}
}

func requireOneCommit(t *testing.T, stores []*client.Client, requests []dcb.AppendRequest) {
	t.Helper()
	results, errs := sendConcurrently(t.Context(), stores, requests)
	committed := slices.Index(errs, nil)
	refused := 1 - committed
	if committed < 0 || dcb.GetCode(errs[refused]) != dcb.CodeConflict {
		t.Fatalf("the errors are %v; expected one success and one conflict", errs)
	}
	if position := dcb.ConvertError(errs[refused]).Position; position != results[committed].FirstPosition {
		t.Fatalf("the conflict names position %d; expected %d", position, results[committed].FirstPosition)
	}
	requireCopyCount(t, stores[refused], requests[committed], 1)
	requireCopyCount(t, stores[committed], requests[refused], 0)
}
