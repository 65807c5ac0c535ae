package main

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/standby"
)

func TestAdviceAfterAForcedPromotionHasTheFlagsOfTheSource(t *testing.T) {
	endpoints := []string{"db1:7401", "db2:7401"}
	for expected, link := range map[string]protocol.SourceLink{
		"`--source-endpoints db1:7401,db2:7401`":                      {Endpoints: endpoints},
		"`--source-endpoints db1:7401,db2:7401 --source-tls`":         {Endpoints: endpoints, UsesTLS: true},
		"`--source-endpoints db1:7401,db2:7401 --source-tls-ca FILE`": {Endpoints: endpoints, UsesTLS: true, Authority: "PEM"},
	} {
		var output strings.Builder
		printPromotion(&output, standby.Promotion{SourceError: errors.New("no answer"), SourceLink: link})
		require.Contains(t, output.String(), expected)
	}
}

func TestStatusNamesNoSourcePositionBeforeTheSourceHasAnswered(t *testing.T) {
	var table strings.Builder
	printStandby(&table, dcb.Status{Position: 7, Standby: &dcb.StandbyStatus{SourceID: "source"}})
	require.NotContains(t, table.String(), "has reported position")
}

// The answer of a voter shows neither that the cluster resumes, nor whether it had a leader and so keeps its ID.
func TestRecoverSequencerReportsOnlyTheAnswerOfTheVoter(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusNoContent) }))
	defer server.Close()
	var output strings.Builder
	root := newRootCommand()
	root.SetArgs([]string{"recover-sequencer", "--accept-data-loss", "--http-address", server.Listener.Addr().String()})
	root.SetOut(&output)
	require.NoError(t, root.ExecuteContext(t.Context()))
	require.NotContains(t, output.String(), "The cluster resumes")
	require.Contains(t, output.String(), "`tagstore status`")
}
