package entryindex

// Stamp names the state of the owner's log at the time at which a file was written.
type Stamp [2]uint64

// verifyStamps returns damage if a file of s belongs to another history of the log.
func (s *shard) verifyStamps(hasStamp func(Stamp) bool) error {
	var files []*sealedFile
	for _, r := range s.runs {
		files = append(files, &r.sealedFile)
	}
	for _, t := range s.tables {
		files = append(files, &t.sealedFile)
	}
	for _, file := range files {
		if hasStamp != nil && !hasStamp(file.stamp) {
			return file.newDamage("its stamp %x is that of another history of the log", file.stamp)
		}
	}
	return nil
}
