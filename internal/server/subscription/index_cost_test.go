package subscription

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

// The bound is 20 times the expected ratio of 1. Hashing each event for each group makes it over 1,000.
func TestGroupsOfOtherTagsDoNotSlowMatching(t *testing.T) {
	measureMatching := func(groupCount int) time.Duration {
		index := newQueryIndex()
		for number := range groupCount {
			tenant := fmt.Sprint("tenant", number)
			index.addSubscriber(&Follower{query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{tenant}}}}, group: &dcb.Group{TagPrefix: tenant, MemberCount: 2}})
		}
		event, fastest := &dcb.SequencedEvent{Event: dcb.Event{Type: "Sold", Tags: []string{"show:1"}}}, time.Duration(math.MaxInt64)
		for range 100 {
			start := time.Now()
			for range 20 {
				index.visitMatches(event, func(*Follower, *dcb.SequencedEvent) { t.Error("a subscriber of another tag matched") })
			}
			fastest = min(fastest, time.Since(start))
		}
		for follower := range index.keys {
			index.removeSubscriber(follower)
		}
		require.Empty(t, index.groups)
		return fastest
	}
	require.Less(t, measureMatching(5000), 20*measureMatching(1))
}
