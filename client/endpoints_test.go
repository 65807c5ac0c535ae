package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func TestEveryAddressOfEndpointIsTriedAndResolvedAgain(t *testing.T) {
	gateways, addresses := startGateways(t, new(apitest.Store))
	var record atomic.Pointer[[]string]
	record.Store(&[]string{addresses[0], addresses[1]})
	client.SetResolver(t, func() []string { return *record.Load() })
	gateways[0].isSilent.Store(true)
	c := apitest.Connect(t, client.Config{DisableDiscovery: true}, addresses[0])
	_, err := c.Append(t.Context(), *apitest.NewAppend(1))
	require.NoError(t, err)

	record.Store(&[]string{addresses[1], addresses[2]})
	gateways[1].isIsolated.Store(true)
	_, err = c.Append(t.Context(), *apitest.NewAppend(1))
	require.NoError(t, err)
	require.Positive(t, gateways[2].appendCount.Load())
}
