package decide

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestDeniedAppendOnACachedStateIsConfirmedByACheck(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	command := h.submitSale(unlimited, "show")
	h.failAppend(takeRequest[*Append](h), dcb.CodePermissionDenied)
	require.Empty(t, h.answered, "the store has not tested the cached state")

	check := takeRequest[*Append](h)
	require.True(t, check.isCheck())
	h.passCheck(check, 12)
	require.Equal(t, dcb.CodePermissionDenied, dcb.GetCode(command.Answer.Err))
	require.EqualValues(t, 12, command.Answer.DecidedAt)
}
