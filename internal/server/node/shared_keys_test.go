package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

func TestKnownBugScopedTokenWithoutANamespaceConsumesTheKeyOfAnother(t *testing.T) {
	n := startScopedNode(t)
	_, err := n.connectAs("writer").Append(t.Context(), dcb.AppendRequest{IdempotencyKey: "order-1", Events: []dcb.Event{{Type: "Sold", Tags: []string{"other:1"}}}})
	require.NoError(t, err)
	_, err = n.connectAs("sales").Append(t.Context(), dcb.AppendRequest{IdempotencyKey: "order-1", Events: []dcb.Event{{Type: "Sold", Tags: []string{"show:1"}}}})
	knownbug.Expect(t, string(dcb.CodeIdempotencyKeyReused), err)
}
