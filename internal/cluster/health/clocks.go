package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// clockRange bounds what a node's wall clock showed at the start of a survey, in microseconds.
// A delayed reply only widens it, so a delay is never reported as a skew.
type clockRange struct{ earliest, latest int64 }

// addClockProblems adds a problem to the report of each node whose clock is certainly more than
// protocol.MaxClockSkew from the median. Of two clocks that disagree, it names both.
func addClockProblems(reports reportTable, clocks map[protocol.NodeID]clockRange) {
	var earliest, latest []int64
	for _, clock := range clocks {
		earliest, latest = append(earliest, clock.earliest), append(latest, clock.latest)
	}
	slices.Sort(earliest)
	slices.Sort(latest)
	for id, clock := range clocks {
		skew, relation := time.UnixMicro(clock.earliest).Sub(time.UnixMicro(latest[(len(clocks)-1)/2])), "ahead of"
		if lag := time.UnixMicro(earliest[len(clocks)/2]).Sub(time.UnixMicro(clock.latest)); lag > skew {
			skew, relation = lag, "behind"
		}
		if skew > protocol.MaxClockSkew {
			addProblem(reports[id], fmt.Sprintf("its clock is %v %s the median of the nodes' clocks", skew.Round(time.Second), relation),
				"synchronize the clocks, for example with NTP")
		}
	}
}
