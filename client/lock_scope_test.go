package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func TestClientLearnsTheTagsThatItsTokenMayLock(t *testing.T) {
	tokens := []api.Token{
		{Name: "tenant", Secret: "tenant", Rights: api.RightRead, Scope: &api.Scope{Read: api.Filter{TagPrefixes: []string{"tenant:a"}}}},
		{Name: "operator", Secret: "operator", Rights: api.RightRead},
	}
	address := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{Tokens: tokens}).GRPCAddress
	for _, token := range tokens {
		c := apitest.Connect(t, client.Config{Token: token.Secret}, address)
		require.True(t, c.MayLockTag("tenant:a"))
		require.Equal(t, token.Scope == nil, c.MayLockTag("show:1"))
	}
}
