package decide

// itemStore owns the entries, and keeps each equal to the fold of its events. It takes them from reads (read.go),
// from members (tentative.go), from other processes (note.go) and from routes (narrow.go).
type itemStore struct {
	*environment
	cache  cache
	filter tagFilter
	reader reader
	notes  noteCodec
	// unfolded has the entries whose copies have new events (state.go).
	unfolded []*entry
	// One of these ends the wait of each decision in entry.waiters.
	resumeWaiter func(*decision)
	rejectWaiter func(*decision, error)
}

func newItemStore(env *environment, resumeWaiter func(*decision), rejectWaiter func(*decision, error)) itemStore {
	return itemStore{
		environment: env, cache: newCache(env.config.CacheItemCount, env.config.Random.Uint64()), notes: noteCodec{env}, resumeWaiter: resumeWaiter, rejectWaiter: rejectWaiter,
		filter: tagFilter{secret: [2]uint64{env.config.Random.Uint64(), env.config.Random.Uint64()}},
	}
}

func (s *itemStore) wakeWaiters(item *entry) {
	for _, d := range item.waiters {
		s.resumeWaiter(d)
	}
	item.waiters = nil
}

func (s *itemStore) failWaiters(item *entry, err error) {
	waiters := item.waiters
	item.waiters = nil
	for _, d := range waiters {
		if d.state != stateFinished {
			s.rejectWaiter(d, err)
		}
	}
}

func (s *itemStore) pinInputs(d *decision) {
	d.inputs = d.inlineInputs[:0]
	for _, item := range d.command.Items {
		d.inputs = append(d.inputs, input{entry: s.cache.pinEntry(item)})
	}
	d.route = d.inputs[d.command.RouteIndex].entry
	d.route.isRoute = true
	for i := range d.inputs {
		in := &d.inputs[i]
		in.isNarrow = in.entry.Key != d.route.Key && in.entry.IsSubsetOf(d.route.Item)
		if in.entry.isNarrow = in.isNarrow; in.isNarrow && !d.route.isLoaded() {
			s.filter.trackRoute(d.route)
		}
	}
}
