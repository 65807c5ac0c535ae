package verify

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestScheduleFollowsSeedAndCoversEveryKind(t *testing.T) {
	kinds := ListFaultKinds()
	var schedules [][]Fault
	for _, seed := range []uint64{1, 1, 2} {
		schedule, err := BuildSchedule(seed, kinds, len(kinds)+3)
		if err != nil || len(schedule) != len(kinds)+3 {
			t.Fatalf("BuildSchedule returned %d faults and error %v; expected %d", len(schedule), err, len(kinds)+3)
		}
		schedules = append(schedules, schedule)
	}
	if !slices.Equal(schedules[0], schedules[1]) || slices.Equal(schedules[0], schedules[2]) {
		t.Errorf("expected equal schedules for equal seeds only: %v", schedules)
	}
	for _, kind := range kinds {
		if !slices.ContainsFunc(schedules[0][:len(kinds)], func(fault Fault) bool { return fault.Kind == kind }) {
			t.Errorf("the first %d faults lack kind %q", len(kinds), kind)
		}
	}
}

func TestScheduleNamesUnknownKind(t *testing.T) {
	if _, err := BuildSchedule(1, []string{"kill", "kil"}, 1); err == nil || !strings.Contains(err.Error(), `"kil"`) {
		t.Errorf("BuildSchedule returned %v; expected an error that names the kind", err)
	}
}

func TestStallNamesConditionAndCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cause := errors.New("no leader")
		err := waitUntil(t.Context(), time.Minute, "an append commits", func(context.Context) error { return cause })
		if !errors.Is(err, cause) || !strings.Contains(err.Error(), "stall: waited 1m0s until an append commits") {
			t.Errorf("waitUntil returned %v; expected a stall with its cause", err)
		}
	})
}
