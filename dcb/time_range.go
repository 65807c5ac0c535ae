package dcb

import (
	"strings"
	"time"
)

// TimeRange selects the events with Since <= Timestamp < Until. A zero time is no bound.
type TimeRange struct{ Since, Until time.Time }

// PositionRange is the exclusive bounds of the events that had committed in a TimeRange when it was searched.
type PositionRange struct {
	After  uint64 `json:"after"`
	Before uint64 `json:"before"`
	// ClusterID names the history of both.
	ClusterID string `json:"clusterId"`
}

// IsZero reports whether r has no bound.
func (r TimeRange) IsZero() bool { return r.Since.IsZero() && r.Until.IsZero() }

// Validate returns a CodeInvalidArgument error if Since follows Until.
func (r *TimeRange) Validate() error {
	if !r.Since.IsZero() && !r.Until.IsZero() && r.Since.After(r.Until) {
		return newInvalidError("since is %s, which follows until %s", r.Since.Format(time.RFC3339Nano), r.Until.Format(time.RFC3339Nano))
	}
	return nil
}

// ParseTimeRange takes RFC 3339 times, of which an empty one is no bound.
func ParseTimeRange(since, until string) (times TimeRange, err error) {
	if times.Since, err = parseTimeBound("since", since); err != nil {
		return times, err
	}
	times.Until, err = parseTimeBound("until", until)
	return times, err
}

func parseTimeBound(field, text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	// RFC 3339 allows lower case, and a space before the time of day.
	parsed, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(strings.TrimSpace(text)), " ", "T", 1))
	if err != nil {
		return parsed, newInvalidError("%s is %.60q; expected an RFC 3339 time with its offset, such as 2027-01-31T09:30:00Z", field, text)
	}
	if parsed.IsZero() {
		// This instant is a bound too, and no event is as early as the next one.
		return parsed.Add(1), nil
	}
	return parsed, nil
}

// RestrictTo narrows After and Before to positions.
func (r *ReadRequest) RestrictTo(positions PositionRange) {
	if r.After = max(r.After, positions.After); r.Before == 0 || positions.Before < r.Before {
		r.Before = positions.Before
	}
}
