package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestPositionFlagTakesAClusterID(t *testing.T) {
	for text, expected := range map[string]dcb.CountRequest{"010": {After: 10}, "7@c1\n": {After: 7, ClusterID: "c1"}, "7@c1~AAAAAAAA~0-7": {After: 7, ClusterID: "c1"}} {
		var request dcb.CountRequest
		require.NoError(t, positionFlag{&request.After, &request.ClusterID}.Set(text))
		require.Equal(t, expected, request)
	}
	require.ErrorContains(t, positionFlag{new(uint64), new(string)}.Set("7@"), "POSITION@CLUSTER_ID")
}
