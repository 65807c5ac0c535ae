package index

import "slices"

// measuredRowsPerThrottle take about 1 ms to read.
const measuredRowsPerThrottle = 32 << 10

// RecordVolume is a number of records, and the sum of their lengths.
type RecordVolume struct{ RecordCount, ByteCount uint64 }

func (v *RecordVolume) addVolume(other RecordVolume) {
	v.RecordCount, v.ByteCount = v.RecordCount+other.RecordCount, v.ByteCount+other.ByteCount
}

// GetRecordVolume covers all records of the partition. After Open, it is known once the jobs of PlanMeasurement have read all runs.
func (x *Index) GetRecordVolume() (volume RecordVolume, isKnown bool) {
	volume, isKnown = sumRecordVolumes(x.runs)
	if x.frozen != nil {
		volume.addVolume(x.frozen.volume)
	}
	volume.addVolume(x.active.volume)
	return volume, isKnown
}

func sumRecordVolumes(runs []*run) (volume RecordVolume, isKnown bool) {
	for _, r := range runs {
		if !r.isMeasured {
			return RecordVolume{}, false
		}
		volume.addVolume(r.volume)
	}
	return volume, true
}

// PlanMeasurement returns a job that sums the record lengths of one run. It returns nil if all
// are known, or if a merge or scrub is pending. The job calls throttle, unless it is nil, between reads.
func (x *Index) PlanMeasurement(throttle func()) *Job {
	index := slices.IndexFunc(x.runs, func(r *run) bool { return !r.isMeasured })
	if x.maintaining || index < 0 {
		return nil
	}
	target := x.runs[index]
	var volume RecordVolume
	sumLengths := func() error {
		// Each run has a record, and recordsTag sorts first.
		volume.RecordCount = newTableScanners([]*run{target}, termTable)[0].readRow()[termCount]
		postings := newTableScanners([]*run{target}, postingTable)[0]
		for count := uint64(1); count <= volume.RecordCount && !x.closed.Load(); count++ {
			if volume.ByteCount += postings.readRow()[postingLength]; throttle != nil && count%measuredRowsPerThrottle == 0 {
				throttle()
			}
		}
		return nil
	}
	return newJob(&x.maintaining, func() error { return catchDamage(sumLengths) }, func() { target.volume, target.isMeasured = volume, true })
}
