package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestEnrollmentAppliesEveryRule(t *testing.T) {
	var output strings.Builder
	require.NoError(t, runEnrollment(t.Context(), tagstoretest.Start(t).Client, &output))
	require.Equal(t, `ada, algebra: subscribed
ada, algebra: already subscribed
bob, algebra: course is full
ada, biology: subscribed
ada, chemistry: too many courses
bob, drama: unknown course
`, output.String())
}

func TestConcurrentStudentsFillCourseExactly(t *testing.T) {
	store := tagstoretest.Start(t).Client
	require.NoError(t, setCapacity(t.Context(), store, "algebra", 5))
	var students errgroup.Group
	for index := range 20 {
		students.Go(func() error {
			_, err := subscribeStudent(t.Context(), store, fmt.Sprint(index), "algebra")
			return err
		})
	}
	require.NoError(t, students.Wait())
	result, err := store.Count(t.Context(), dcb.CountRequest{Items: []dcb.QueryItem{{Types: []string{"StudentSubscribed"}}}})
	require.NoError(t, err)
	require.EqualValues(t, 5, result.Totals[0].Count)
}
