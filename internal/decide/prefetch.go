package decide

import "runtime"

// The time of a hot owner goes mostly into cache misses: on tables, and on objects that were last used
// by another core. So the executor first loads the memory of several decisions in short loops, in which those misses overlap.

const prefetchCount = 32

func (d *decision) needsInputs() bool {
	return d.inputs == nil && d.state != stateFinished && d.command.QueryError == nil
}

// prepareDecisions pins the inputs of the first few new decisions, unless the first has them.
func (e *Executor) prepareDecisions(queued []*decision) {
	if !queued[0].needsInputs() {
		return
	}
	prepared := make([]*decision, 0, prefetchCount)
	var checksum uint64
	for _, d := range queued[:min(len(queued), prefetchCount)] {
		if d.needsInputs() {
			prepared, checksum = append(prepared, d), checksum+uint64(d.command.Key[0])+d.command.Items[len(d.command.Items)-1].Key
		}
	}
	for _, d := range prepared {
		for i := range d.command.Items {
			item := &d.command.Items[i]
			if checksum += e.items.cache.selectTable(item).prefetchSlot(hashItem(item)); len(item.Tags) > 0 {
				checksum += uint64(len(item.Tags[0]))
			}
		}
	}
	for _, d := range prepared {
		checksum += e.keys.lastUsers.prefetchSlot(d.getKeyHash())
	}
	runtime.KeepAlive(checksum)
	for _, d := range prepared {
		e.items.pinInputs(d)
	}
	e.items.filter.prefetchWords(prepared)
}
