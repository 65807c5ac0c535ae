package gateway

import (
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

func TestAppendIsNotRefusedWhileItsChecksAdvance(t *testing.T) {
	h := newHarness(t)
	request := newRequest("", "x")
	request.Limits = []dcb.Limit{{Item: dcb.QueryItem{Tags: []string{"x"}}}}
	result := h.submitAppend(request)
	for range 30 {
		h.acknowledgePrepares("a", "b", "c")
		h.answerLookups(func(lookup protocol.Lookup) protocol.LookupResult {
			return protocol.LookupResult{Status: protocol.LookupPartial, Covered: lookup.After + 1}
		})
		h.advanceTime(time.Second)
	}
	knownbug.Expect(t, "did not finish within", result.err)
}
