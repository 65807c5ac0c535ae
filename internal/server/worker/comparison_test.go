package worker

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/router"
	"github.com/wildgate/tagstore/internal/decide/witness"
)

var errDisconnected = errors.New("the worker has disconnected")

// disconnectingCodec ends its session during the task that checks a state's evidence.
type disconnectingCodec struct {
	textCodec
	session *session
}

func (c disconnectingCodec) DecodeState(*decide.Fold, []byte) (any, error) {
	c.session.end(errDisconnected)
	return nil, errDisconnected
}

func TestDisconnectDuringACheckIsNoDifferenceInRules(t *testing.T) {
	s, fold := &session{}, &decide.Fold{}
	s.lifetime, s.end = context.WithCancelCause(t.Context())
	s.witnesses = witness.Codec{Plain: textCodec{}, WithEvidence: disconnectingCodec{session: s}}
	run := decide.Run{Inputs: []decide.Input{{Fold: fold, State: "1"}}, Witness: &decide.Witness{}}
	s.witnesses.RecordStates(&run)
	check := router.Check{Command: &decide.Command{Items: []decide.Item{{Fold: fold}}}, Witness: *run.Witness}
	require.ErrorIs(t, s.runChecks([]router.Check{check}), errDisconnected)
}
