package jsonapi

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/fieldcheck"
)

// checkEncoding requires that the JSON of the result of convert depends on every field of T, except omittedPaths.
func checkEncoding[T any](t *testing.T, convert func(T) any, omittedPaths ...string) {
	t.Helper()
	assert.ElementsMatch(t, omittedPaths, fieldcheck.ListIgnoredFields(nil, func(value T) any {
		encoded, err := Encode(convert(value))
		require.NoError(t, err)
		return encoded
	}), "%T", *new(T))
}

func TestJSONHasEveryField(t *testing.T) {
	checkEncoding(t, func(e dcb.SequencedEvent) any { return FromSequencedEvent(&e) }, "IndexInAppend")
	checkEncoding(t, func(e dcb.SequencedEvent) any { return AppendEvent(nil, &e) }, "IndexInAppend")
	checkEncoding(t, func(e dcb.Event) any { return AppendFoldedEvent(nil, &e) })
	checkEncoding(t, func(e dcb.Event) any {
		converted, err := FromSequencedEvent(&dcb.SequencedEvent{Event: e}).ToDCB()
		require.NoError(t, err)
		return converted
	})
	checkEncoding(t, func(q dcb.Query) any { return q })
	checkEncoding(t, func(s dcb.KeyStatus) any { return FromKeyStatus(s) })
	checkEncoding(t, func(r dcb.CheckResult) any { return FromCheckResult(r) })
}
