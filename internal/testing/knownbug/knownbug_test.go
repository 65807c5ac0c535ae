package knownbug_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

type failureRecorder struct{ hasFailed bool }

func (*failureRecorder) Helper()                 {}
func (*failureRecorder) Logf(string, ...any)     {}
func (r *failureRecorder) Fatalf(string, ...any) { r.hasFailed = true }

func TestExpectPassesOnlyOnTheSymptom(t *testing.T) {
	hasFailed := func(symptom string, checkError error) bool {
		var recorder failureRecorder
		knownbug.Expect(&recorder, symptom, checkError)
		return recorder.hasFailed
	}
	require.False(t, hasFailed("sold twice", errors.New("seat 7 was sold twice")))
	require.True(t, hasFailed("sold twice", errors.New("connection refused")))
	require.True(t, hasFailed("sold twice", nil))
	require.True(t, hasFailed("", errors.New("connection refused")))
}
