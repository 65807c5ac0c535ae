package protocol

const (
	minLargeRecordBytes = 64 << 10
	// A record with minLargeRecordTags in all is large from minTaggedRecordBytes, at
	// which partitions start to share its parse. With fewer tags, few partitions store it.
	minTaggedRecordBytes = 1 << 10
	minLargeRecordTags   = 16
)

// IsLarge reports whether r is so costly to index that a replica with a backlog refuses it.
func (r Record) IsLarge() bool {
	return len(r) >= minLargeRecordBytes || len(r) >= minTaggedRecordBytes && r.GetKind() != KeyEntry && r.hasManyTags()
}

// hasManyTags is false for a malformed record.
func (r Record) hasManyTags() bool {
	reader, err := r.Open()
	var header EventHeader
	tagCount := 0
	for remainingCount := reader.EventCount; err == nil && remainingCount > 0 && tagCount < minLargeRecordTags; remainingCount-- {
		var event EncodedEvent
		if event, _, err = reader.ReadEvent(); err == nil {
			err = event.DecodeHeader(&header)
		}
		tagCount += len(header.Tags)
	}
	return err == nil && tagCount >= minLargeRecordTags
}
