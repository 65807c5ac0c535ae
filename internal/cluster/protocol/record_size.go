package protocol

const (
	minLargeRecordBytes = 64 << 10
	// A record with minLargeRecordTags in all is large from minTaggedRecordBytes, at
	// which partitions start to share its parse. With fewer tags, few partitions store it.
	minTaggedRecordBytes = 1 << 10
	minLargeRecordTags   = 16
	// A record with minLargeShortRecordTags is large at any length: about half of all partitions would each hash all its tags.
	minLargeShortRecordTags = 32
)

// IsLarge reports whether r is so costly to index that a replica with a backlog refuses it.
func (r Record) IsLarge() bool {
	minTagCount := minLargeShortRecordTags
	if len(r) >= minTaggedRecordBytes {
		minTagCount = minLargeRecordTags
	}
	return len(r) >= minLargeRecordBytes || r.GetKind() != KeyEntry && r.CountTags(minTagCount) >= minTagCount
}

// CountTags sums the tags of the events of r, until it has reached limit. It verifies no checksum.
func (r Record) CountTags(limit int) int {
	reader, err := r.Open()
	tagCount := 0
	for remainingCount := reader.EventCount; err == nil && remainingCount > 0 && tagCount < limit; remainingCount-- {
		var event EncodedEvent
		if event, _, err = reader.ReadEvent(); len(event) > checksumBytes {
			fields := fieldReader{data: event[checksumBytes:]}
			fields.readBytes()
			tagCount += fields.readLength()
		}
	}
	return tagCount
}
