package dispatch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func TestSessionsAreLimitedPerGroupAndToken(t *testing.T) {
	var limits sessionLimits
	var releases []func()
	countAdmitted := func(credentials, decider string) (count int) {
		for range maxGroupSessionCount + 1 {
			if release, err := limits.admitSession(credentials, &tagstorev1.SessionRequest{Decider: decider}); err == nil {
				releases, count = append(releases, release), count+1
			}
		}
		return count
	}
	for index := range maxTokenSessionCount / maxGroupSessionCount {
		require.Equal(t, maxGroupSessionCount, countAdmitted("a", fmt.Sprint(index)))
	}
	require.Zero(t, countAdmitted("a", "further"))
	require.Equal(t, maxGroupSessionCount, countAdmitted("b", "0"))
	for _, release := range releases {
		release()
	}
	require.Empty(t, limits.counts)
}
