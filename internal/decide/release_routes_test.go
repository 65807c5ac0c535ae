package decide

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleasedRoutesComeLongestFirstAndAreReadAgain(t *testing.T) {
	h := newHarness(t)
	h.loadShow()
	for tag, eventCount := range map[string]int{"short": 50, "long": 5000, "retained": 500} {
		h.ImportSnapshot(newItem(tag), Snapshot{Data: h.encodeCount(tag, eventCount), Position: 10_000})
	}
	var keys []uint64
	for _, snapshot := range h.ReleaseRoutes(func(key uint64) bool { return key != newItem("retained").Key }) {
		keys = append(keys, snapshot.Key)
	}
	require.Equal(t, []uint64{newItem("long").Key, newItem("short").Key, newItem("show").Key}, keys)
	h.submitSale(unlimited, "show")
	require.Zero(t, takeRequest[*Read](h).Request.Head, "another owner may have written the route meanwhile")
}
