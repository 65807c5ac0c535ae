package window

// initialCapacity sizes the first hash table. Insertions touch all of its
// pages almost at once, and the page faults of a large table would stall a new
// leader for up to several election timeouts.
const initialCapacity = 1 << 16

func getMaxPostingCount(capacity uint64) int {
	return int(capacity)*postingsPerEvent + maxAppendPostings
}

func allocateBuckets(capacity uint64) []bucket {
	return allocateTable[bucket](getMaxPostingCount(capacity)/(slotsPerBucket-1) + 1)
}

// GrowIfDue prepares the full-size hash table once a quarter of the first is in
// use. runInBackground must behave like that of machine.Environment.
func (w *Window) GrowIfDue(runInBackground func(work, done func())) {
	if w.isGrowing || w.capacity == w.maxCapacity || w.Head()-w.Start() < w.capacity/4 {
		return
	}
	w.isGrowing = true
	var buckets []bucket
	runInBackground(func() {
		buckets = allocateBuckets(w.maxCapacity)
		// Writing takes the page faults here. Unlike clear, the loop can be preempted.
		for index := range buckets {
			buckets[index].overflowIndex = noPosting
		}
	}, func() {
		w.postings.rehashInto(buckets)
		w.capacity, w.isGrowing = w.maxCapacity, false
	})
}

func (t *postingTable) rehashInto(buckets []bucket) {
	previous := t.buckets
	t.buckets = buckets
	for bucketIndex := range previous {
		for _, used := range &previous[bucketIndex].slots {
			if index := used.getIndex(); index >= t.start {
				t.replaceLatest(t.getElement(index).fingerprint, index)
			}
		}
	}
}
