package jsonapi_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

func TestEmptyIdempotencyKeyIsRefused(t *testing.T) {
	for field, expectedCode := range map[string]dcb.Code{
		``: "", `,"idempotencyKey":null`: "", `,"idempotencyKey":"k"`: "", `,"idempotencyKey":""`: dcb.CodeInvalidArgument,
	} {
		_, err := jsonapi.DecodeAppendRequest([]byte(`{"events":[{"type":"T"}]` + field + `}`))
		require.Equal(t, expectedCode, dcb.GetCode(err), field)
		_, err = jsonapi.DecodeClientCommand([]byte(`{"command":1` + field + `}`))
		require.Equal(t, expectedCode, dcb.GetCode(err), field)
	}
}
