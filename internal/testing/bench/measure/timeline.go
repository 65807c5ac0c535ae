package measure

import (
	"time"

	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// windowSeconds is the length of the windows in which latency limits must hold.
const windowSeconds = 10

// Class is a group of operations with its own rate and latency.
type Class uint8

// The classes.
const (
	// HotPurchases includes hot buyers who got no answer.
	HotPurchases Class = iota
	HotRefusals
	OtherShows
	StormAttempts
	LoneWriter
	UniqueAppends
	// CalmUniqueAppends arrive before the storm starts.
	CalmUniqueAppends
	// ClassCount+i is the class of a scenario's Plan.Writers[i].
	ClassCount
)

var classNames = [ClassCount]string{
	"hotPurchases", "hotRefusals", "otherShows", "stormAttempts", "loneWriter", "uniqueAppends", "calmUniqueAppends",
}

func (c Class) String() string { return classNames[c] }

// MarshalText implements encoding.TextMarshaler, for JSON object keys.
func (c Class) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// second holds one class's figures: latencies by the second of the arrival,
// and commits by the second of the answer.
type second struct {
	latencies   Distribution
	commitCount int64
}

// Totals counts final answers.
type Totals struct {
	ArrivalCount    int64 `json:"arrivalCount"`
	CommitCount     int64 `json:"commitCount"`
	RefusalCount    int64 `json:"refusalCount"`
	UnansweredCount int64 `json:"unansweredCount"`
	// AttemptCount is the sum of the attempts of the committed operations.
	AttemptCount int64 `json:"attemptCount"`
}

// classTotals counts the answers of one class.
type classTotals struct {
	commitCount, attemptCount int64
	// timelyCommits and timelyAnswers count what was answered before arrivals
	// ended, so that draining a backlog afterwards does not raise a rate.
	timelyCommits, timelyAnswers int64
}

// Timeline accumulates the records of a run. It is not safe for concurrent use.
type Timeline struct {
	Totals
	plan *workload.Plan
	// classes, and each element of seconds, have one element per class.
	classes []classTotals
	seconds [][]second
	workers []Distribution
}

// NewTimeline returns an empty timeline for plan.
func NewTimeline(plan *workload.Plan) *Timeline {
	return &Timeline{plan: plan, classes: make([]classTotals, int(ClassCount)+len(plan.Writers)), workers: make([]Distribution, len(plan.Sources))}
}

func (t *Timeline) classifyRecord(answer *record.Record) Class {
	calm := answer.Arrival.ToDuration() < t.plan.CalmDuration
	switch {
	case answer.Kind >= workload.KindFirstWriter:
		return getWriterClass(answer.Kind)
	case answer.Kind == workload.KindOtherPurchase:
		return OtherShows
	case answer.Outcome == workload.SoldOut || answer.Outcome == workload.CustomerLimit:
		return HotRefusals
	case answer.Kind == workload.KindHotPurchase:
		return HotPurchases
	case answer.Kind == workload.KindContended && calm:
		return LoneWriter
	case answer.Kind == workload.KindContended:
		return StormAttempts
	case calm:
		return CalmUniqueAppends
	default:
		return UniqueAppends
	}
}

func (t *Timeline) getSecond(offset time.Duration) []second {
	index := int(offset / time.Second)
	for len(t.seconds) <= index {
		t.seconds = append(t.seconds, make([]second, len(t.classes)))
	}
	return t.seconds[index]
}

// AddRecord accounts for one record.
func (t *Timeline) AddRecord(answer *record.Record) {
	if answer.Outcome == workload.RetriedConflict {
		return
	}
	class := t.classifyRecord(answer)
	latencies := &t.getSecond(answer.Arrival.ToDuration())[class].latencies
	t.ArrivalCount++
	if answer.Outcome == workload.NoAnswer {
		t.UnansweredCount++
		latencies.AddUnanswered()
		t.workers[answer.Worker].AddUnanswered()
		return
	}
	latencies.AddLatency(answer.Latency.ToDuration())
	t.workers[answer.Worker].AddLatency(answer.Latency.ToDuration())
	timely := answer.GetAnswerOffset() < t.plan.Sources[answer.Worker].Until
	if timely {
		t.classes[class].timelyAnswers++
	}
	if answer.Outcome != workload.Committed {
		t.RefusalCount++
		return
	}
	t.CommitCount++
	t.AttemptCount += int64(answer.Attempts)
	t.classes[class].commitCount++
	t.classes[class].attemptCount += int64(answer.Attempts)
	t.getSecond(answer.GetAnswerOffset())[class].commitCount++
	if timely {
		t.classes[class].timelyCommits++
	}
}

// SummarizeWorkers returns the latencies of each worker, over all classes. They tell a slow client or gateway from a slow cluster.
func (t *Timeline) SummarizeWorkers() []Latency {
	latencies := make([]Latency, len(t.workers))
	for index := range t.workers {
		latencies[index] = t.workers[index].Summarize()
	}
	return latencies
}

func (t *Timeline) getPhaseSeconds(class Class) float64 {
	if class == LoneWriter || class == CalmUniqueAppends {
		return t.plan.CalmDuration.Seconds()
	}
	return t.plan.Duration.Seconds()
}

// GetCommitRate returns the class's commits per second while it had arrivals.
func (t *Timeline) GetCommitRate(class Class) float64 {
	return float64(t.classes[class].timelyCommits) / t.getPhaseSeconds(class)
}

// GetAnswerRate is GetCommitRate with refusals included.
func (t *Timeline) GetAnswerRate(class Class) float64 {
	return float64(t.classes[class].timelyAnswers) / t.getPhaseSeconds(class)
}

func (t *Timeline) mergeSeconds(class Class, from, until int) *Distribution {
	merged := new(Distribution)
	for index := from; index < min(until, len(t.seconds)); index++ {
		merged.Merge(&t.seconds[index][class].latencies)
	}
	return merged
}

// ClassLatency is the latency of a class over the run and in its worst window.
type ClassLatency struct {
	Latency
	WorstWindowP99 Milliseconds `json:"worstWindowP99Ms"`
	WithinLimits   bool         `json:"withinLimits"`
	MissedWindows  []Window     `json:"missedWindows,omitempty"`
}

// Window is the latency of the arrivals in windowSeconds consecutive seconds.
type Window struct {
	StartSecond int `json:"startSecond"`
	Latency
}

// SummarizeClasses returns the latency of each class that had arrivals, except a scenario's writers.
func (t *Timeline) SummarizeClasses() map[Class]ClassLatency {
	summaries := map[Class]ClassLatency{}
	for class := range ClassCount {
		if summary := t.summarizeClass(class); summary.Count > 0 {
			summaries[class] = summary
		}
	}
	return summaries
}

// summarizeClass checks the window that starts at every whole second.
func (t *Timeline) summarizeClass(class Class) ClassLatency {
	summary := ClassLatency{Latency: t.mergeSeconds(class, 0, len(t.seconds)).Summarize()}
	lastStart := max(int((t.plan.GetTotalDuration()-1)/time.Second)+1-windowSeconds, 0)
	for start := 0; start <= lastStart; start++ {
		window := t.mergeSeconds(class, start, start+windowSeconds)
		summary.WorstWindowP99 = max(summary.WorstWindowP99, window.GetP99())
		if !t.meetsLimits(class, window) {
			summary.MissedWindows = append(summary.MissedWindows, Window{StartSecond: start, Latency: window.Summarize()})
		}
	}
	summary.WithinLimits = len(summary.MissedWindows) == 0
	return summary
}

func (t *Timeline) meetsLimits(class Class, window *Distribution) bool {
	switch {
	case class >= ClassCount:
		return t.plan.Writers[class-ClassCount].Concurrency > 0 || window.GetP99() <= writerP99Limit
	case class == StormAttempts:
		return true
	case t.plan.Style == workload.StyleNaive:
		return class != OtherShows || window.MeetsP99Limit()
	default:
		return window.MeetsBothLimits()
	}
}

// Sample describes one second: the commits answered in it, and the latency of
// the operations that arrived in it.
type Sample struct {
	Second         int          `json:"second"`
	CommitCount    int64        `json:"commitCount"`
	HotCommitCount int64        `json:"hotCommitCount"`
	P99            Milliseconds `json:"p99Ms"`
	HotP99         Milliseconds `json:"hotP99Ms"`
}

// GetSample returns the sample of the second with the given index.
func (t *Timeline) GetSample(index int) Sample {
	sample := Sample{Second: index}
	if index >= len(t.seconds) {
		return sample
	}
	var all, hot Distribution
	for class := range Class(len(t.classes)) {
		figures := &t.seconds[index][class]
		all.Merge(&figures.latencies)
		sample.CommitCount += figures.commitCount
		if class == HotPurchases || class == StormAttempts || class == LoneWriter || class == getWriterClass(workload.KindFirstWriter) {
			hot.Merge(&figures.latencies)
			sample.HotCommitCount += figures.commitCount
		}
	}
	sample.P99, sample.HotP99 = all.GetP99(), hot.GetP99()
	return sample
}

// GetSeries returns the samples of all seconds.
func (t *Timeline) GetSeries() []Sample {
	series := make([]Sample, len(t.seconds))
	for index := range series {
		series[index] = t.GetSample(index)
	}
	return series
}
