package entryindex

// LookupKeys is Reader.AddKeys for an owner that can wait for the disk.
func (x *Index) LookupKeys(keys []Fingerprint, results []KeyResult) error {
	return x.runReader(func(r *Reader) { r.AddKeys(keys, results) })
}

// Scan is Reader.AddScan for an owner that can wait for the disk. It appends the matches to buffer.
func (x *Index) Scan(query ScanQuery, buffer []Match) (matches []Match, resume uint64, err error) {
	var result ScanResult
	err = x.runReader(func(r *Reader) { r.AddScan(query, 0, &result) })
	return append(buffer, result.Matches...), result.Resume, err
}

// startJobThrough is StartJob with one durable position for all partitions.
func (x *Index) startJobThrough(durablePosition uint64) *Job {
	return x.StartJob(func(int) uint64 { return durablePosition })
}
