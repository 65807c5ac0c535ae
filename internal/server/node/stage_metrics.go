package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wildgate/tagstore/internal/cluster/lane"
)

var stageDescription = prometheus.NewDesc("tagstore_append_stage_seconds", "Time that committed appends spent in each stage.", []string{"stage"}, nil)

// addStageHistograms exports the sum of the histograms of lanes.
func (s metricSink) addStageHistograms(lanes []lane.Status) {
	if len(lanes) == 0 {
		return
	}
	for stage, first := range lanes[0].Stages {
		buckets, count, sum := map[float64]uint64{}, uint64(0), 0.0
		for bucket := range first.Counts {
			for _, status := range lanes {
				count += status.Stages[stage].Counts[bucket]
			}
			if bucket < len(first.Counts)-1 {
				buckets[(lane.StageBucketUnit << bucket).Seconds()] = count
			}
		}
		for _, status := range lanes {
			sum += status.Stages[stage].Sum.Seconds()
		}
		s <- prometheus.MustNewConstHistogram(stageDescription, count, sum, buckets, lane.Stage(stage).String())
	}
}
