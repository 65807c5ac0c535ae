package protocol

import "github.com/wildgate/tagstore/internal/storage/format"

// DeriveTags fills columns.Tags from the payloads, if block lacks them. columns holds the decoded block.
func (h Hasher) DeriveTags(block format.Block, columns *format.Columns) error {
	var header EventHeader
	return block.DeriveTags(columns, func(tags []format.Fingerprint, payload []byte) ([]format.Fingerprint, error) {
		if err := EncodedEvent(payload).DecodeHeader(&header); err != nil {
			return nil, err
		}
		for _, name := range header.Tags {
			tags = append(tags, format.Fingerprint(h.HashTag(name)))
		}
		return tags, nil
	})
}
