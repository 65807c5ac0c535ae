package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestHotTagsHaveExactRatesAndOmitTagsWithOneAppend(t *testing.T) {
	var sampler hotTagSampler
	for period := range 3 {
		for i := range 9960 {
			events := []dcb.Event{{Tags: []string{fmt.Sprint("order:", period, ":", i)}}}
			if i%30 == 0 {
				events = append(events, dcb.Event{Tags: []string{"show"}}, dcb.Event{Tags: []string{"show"}})
			}
			sampler.recordCommit(summarizeEvents(nil, &fingerprinter{}, events), &dcb.AppendRequest{Events: events}, protocol.Hasher{})
		}
		sampler.publishRates(time.Second)
	}
	require.Equal(t, []dcb.HotTag{{Tag: "show", AppendsPerSecond: 332}}, sampler.published)
}
