package index

// RecordLocation locates a committed record in the log.
type RecordLocation struct {
	// Position is that of the record's first event.
	Position uint64
	// Timestamp is in microseconds since the Unix epoch.
	Timestamp int64
	Address   uint64
	Length    uint32
	// Hash is set by the index, and ignored in the arguments of its methods.
	Hash ContentHash
}

func newRecordLocation(posting *row) RecordLocation {
	return RecordLocation{
		Position: posting[postingPosition], Timestamp: int64(posting[postingTimestamp]),
		Address: posting[postingAddress], Length: uint32(posting[postingLength]),
		Hash: ContentHash(posting[postingSignature] >> contentHashShift & contentHashMask),
	}
}

// ListRecords returns, in position order, the first maxCount records whose
// first position is in (after, through].
func (x *Index) ListRecords(after, through uint64, maxCount int) ([]RecordLocation, error) {
	return x.collectRecords(positionRange{after: after, through: through}, false, maxCount)
}

// FindRecord returns the last record that starts at or before position: the
// one that holds position, if the partition stores that event.
func (x *Index) FindRecord(position uint64) (location RecordLocation, found bool, err error) {
	locations, err := x.collectRecords(positionRange{through: position}, true, 1)
	if len(locations) == 0 {
		return RecordLocation{}, false, err
	}
	return locations[0], true, nil
}

func (x *Index) collectRecords(positions positionRange, backward bool, maxCount int) ([]RecordLocation, error) {
	var locations []RecordLocation
	err := x.readSegments(func() error {
		x.visitPostings(&selection{positionRange: positions, tag: recordsTag}, backward, func(posting *row) bool {
			if len(locations) < maxCount {
				locations = append(locations, newRecordLocation(posting))
			}
			return len(locations) < maxCount
		})
		return nil
	})
	if err != nil {
		return nil, err
	}
	return locations, nil
}
