package client

const callsPerPage = 64

// pendingTable maps IDs to the calls that await a result. IDs are mostly
// consecutive, so pages cost one cache miss per 8 calls where a map costs
// several per call. The zero value is not usable.
type pendingTable map[uint64]*pendingPage

// pendingPage holds at least one call.
type pendingPage struct {
	callCount int
	calls     [callsPerPage]*call
}

// addCall requires that the table does not hold sent.
func (t pendingTable) addCall(sent *call) {
	page := t[sent.id/callsPerPage]
	if page == nil {
		page = new(pendingPage)
		t[sent.id/callsPerPage] = page
	}
	page.calls[sent.id%callsPerPage] = sent
	page.callCount++
}

// findCall returns the call with id, or nil.
func (t pendingTable) findCall(id uint64) *call {
	if page := t[id/callsPerPage]; page != nil {
		return page.calls[id%callsPerPage]
	}
	return nil
}

// takeCall removes and returns the call with id, or returns nil.
func (t pendingTable) takeCall(id uint64) (taken *call) {
	page := t[id/callsPerPage]
	if page == nil || page.calls[id%callsPerPage] == nil {
		return nil
	}
	taken, page.calls[id%callsPerPage] = page.calls[id%callsPerPage], nil
	if page.callCount--; page.callCount == 0 {
		delete(t, id/callsPerPage)
	}
	return taken
}

func (t pendingTable) iterateCalls(yield func(*call) bool) {
	for _, page := range t {
		for _, pending := range &page.calls {
			if pending != nil && !yield(pending) {
				return
			}
		}
	}
}
