package decide

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestCallThatMayHaveFencedItselfIsUnavailable(t *testing.T) {
	for name, test := range map[string]struct {
		command  Command
		expected dcb.Code
	}{
		"no other run": {Command{}, dcb.CodeFenced},
		"lost owner":   {Command{MayHaveCommitted: true}, dcb.CodeUnavailable},
		"lost refusal": {Command{MayHaveFenced: true}, dcb.CodeUnavailable},
	} {
		command := &test.command
		command.BeginCall(dcb.NewFenceToken(1), 0)
		for runsAgain := true; runsAgain; runsAgain = command.RenewFenceToken(time.Second) {
			command.Answer = Answer{Verdict: TokenOutdated, Err: dcb.NewFencedError(dcb.NewFenceToken(2), time.Millisecond)}
		}
		require.Equal(t, test.expected, dcb.GetCode(command.Answer.Err), name)
	}
}
