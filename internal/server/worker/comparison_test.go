package worker_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/server/worker"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestDisconnectDuringACheckIsNoDifferenceInRules(t *testing.T) {
	errDisconnected := errors.New("the worker has disconnected")
	check, err := worker.RunInterruptedCheck(t.Context(), tagstoretest.Start(t).Connect(t), errDisconnected)
	require.ErrorIs(t, err, errDisconnected)
	require.True(t, check.IsSkipped)
}
