// Command courses subscribes students to courses with a plain loop: read the
// events that the rules depend on, decide, and append unless they have changed.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/examples/internal/example"
)

const maxCoursesPerStudent = 2

func setCapacity(ctx context.Context, store *client.Client, course string, capacity int64) error {
	_, err := store.Append(ctx, dcb.AppendRequest{Events: []dcb.Event{{Type: "CourseCapacitySet", Tags: []string{"course:" + course}, Quantity: &capacity}}})
	return err
}

// subscribeStudent returns "subscribed" or the reason for the refusal.
func subscribeStudent(ctx context.Context, store *client.Client, student, course string) (string, error) {
	studentTag, courseTag := "student:"+student, "course:"+course
	query := dcb.Query{Items: []dcb.QueryItem{
		{Types: []string{"CourseCapacitySet", "StudentSubscribed"}, Tags: []string{courseTag}},
		{Types: []string{"StudentSubscribed"}, Tags: []string{studentTag}},
	}}
	for {
		page, err := store.Read(ctx, dcb.ReadRequest{Query: query})
		if err != nil {
			return "", err
		}
		if refusal := findRefusal(page.Events, studentTag, courseTag); refusal != "" {
			return refusal, nil
		}
		_, err = store.Append(ctx, dcb.AppendRequest{
			Events:    []dcb.Event{{Type: "StudentSubscribed", Tags: []string{studentTag, courseTag}}},
			Condition: &dcb.AppendCondition{FailIfEventsMatch: query, After: page.Position, ClusterID: page.ClusterID},
		})
		if err == nil {
			return "subscribed", nil
		}
		if dcb.GetCode(err) != dcb.CodeConflict {
			return "", err
		}
		time.Sleep(dcb.ConvertError(err).RetryAfter)
	}
}

func findRefusal(events []dcb.SequencedEvent, studentTag, courseTag string) string {
	var capacity, studentCount, courseCount int64 = -1, 0, 0
	for _, event := range events {
		switch hasCourse := slices.Contains(event.Tags, courseTag); {
		case event.Type == "CourseCapacitySet":
			capacity = event.GetQuantity()
		case hasCourse && slices.Contains(event.Tags, studentTag):
			return "already subscribed"
		case hasCourse:
			studentCount++
		default:
			courseCount++
		}
	}
	switch {
	case capacity < 0:
		return "unknown course"
	case studentCount >= capacity:
		return "course is full"
	case courseCount >= maxCoursesPerStudent:
		return "too many courses"
	}
	return ""
}

func runEnrollment(ctx context.Context, store *client.Client, output io.Writer) error {
	suffix := "-" + rand.Text() // Each run has its own courses and students.
	for course, capacity := range map[string]int64{"algebra": 1, "biology": 5, "chemistry": 5} {
		if err := setCapacity(ctx, store, course+suffix, capacity); err != nil {
			return err
		}
	}
	for _, request := range []struct{ student, course string }{
		{"ada", "algebra"}, {"ada", "algebra"}, {"bob", "algebra"}, {"ada", "biology"}, {"ada", "chemistry"}, {"bob", "drama"},
	} {
		result, err := subscribeStudent(ctx, store, request.student+suffix, request.course+suffix)
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "%s, %s: %s\n", request.student, request.course, result)
	}
	return nil
}

func main() { example.RunMain(runEnrollment) }
