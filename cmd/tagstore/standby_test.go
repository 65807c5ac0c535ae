package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
