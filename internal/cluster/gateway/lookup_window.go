package gateway

// One legal call can need 65,536 lookups, or hundreds of long scans. Sent at once, they would
// stand before every other call in this lane, in the links and in the replicas. So the large
// operations of a lane share one window, and send their next lookup as an earlier one is answered.
// Each has at least one outstanding, so a partition that does not answer stops no other operation.

const (
	// The unit of cost is a short lookup. An operation is large once its lookups cost smallOperationCost.
	smallOperationCost = 256
	lookupWindowCost   = 1024
	typesPerCost       = 16
	longScanCost       = 64
)

// largeOperations has the waiting scans of each large operation.
type largeOperations map[*operation]*waitingScans

type waitingScans struct {
	queue ring[*scan]
	// openCount counts the outstanding lookups that have passed through queue.
	openCount int
}

func (s *scan) estimateCost() int {
	if s.class == longClass && len(s.request.Item.Tags) > 0 {
		return longScanCost
	}
	return 1 + len(s.request.Item.Types)/typesPerCost
}

// startLookup sends s.request to the preferred replica of its partition, as soon as the window allows.
func (t *lookupTable) startLookup(s *scan) {
	owner, lookupCount := s.owner.getOperation(), 1+s.laterPartitionCount
	owner.pendingScans += lookupCount
	s.class, s.window = t.classifyScan(s), nil
	waiting := t.largeOperations[owner]
	if waiting == nil && owner.pendingScans*s.estimateCost() <= smallOperationCost {
		for range lookupCount {
			t.openLookup(s.takePartition())
		}
		return
	}
	if waiting == nil {
		t.env.Probe("gateway.large_operation")
		waiting = new(waitingScans)
		t.largeOperations[owner] = waiting
	}
	s.window = waiting
	waiting.queue.pushBack(s)
	t.advanceWindow(owner, waiting)
}

// advanceWindow sends what the share of owner allows.
func (t *lookupTable) advanceWindow(owner *operation, waiting *waitingScans) {
	if owner.finished || waiting.openCount == 0 && waiting.queue.length == 0 {
		delete(t.largeOperations, owner)
		return
	}
	for queue := &waiting.queue; queue.length > 0; waiting.openCount++ {
		s := queue.getElement(queue.start)
		if waiting.openCount*s.estimateCost()*len(t.largeOperations) >= lookupWindowCost {
			return
		}
		if s.laterPartitionCount == 0 {
			queue.popFront()
		}
		t.openLookup(s.takePartition())
	}
}
