package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/decide"
)

func TestOwnerCanHandOverOnlyWithASnapshot(t *testing.T) {
	f := newFixture(t)
	for _, data := range [][]byte{nil, []byte("state")} {
		f.executor.snapshot.Data, f.reporter.lastOwnedItem = data, decide.NewItem(&decide.Fold{IsPortable: true}, []string{"hot"})
		f.reporter.takeSnapshots()
		require.Equal(t, data != nil, f.reporter.canHandOver)
	}
}
