package decide

import (
	"slices"
	"sync"
)

// The structures of a command are reused only after the usual course of events,
// in which nothing else refers to them. In every other case they are collected.

// maxFreeCount bounds each freeList.
const maxFreeCount = 4096

// decisionPool holds zeroed decisions. Callers and sessions take from it.
var decisionPool = sync.Pool{New: func() any { return new(decision) }}

func newDecision() *decision { return castValue[*decision](decisionPool.Get()) }

// recycleDecision requires that d was finished by the one thing that it waited for.
func recycleDecision(d *decision) {
	*d = decision{}
	decisionPool.Put(d)
}

// freeList holds values for reuse on the engine's goroutine.
type freeList[T any] []*T

func (l *freeList[T]) takeValue() *T {
	if len(*l) == 0 {
		return new(T)
	}
	value := (*l)[len(*l)-1]
	*l = slices.Delete(*l, len(*l)-1, len(*l))
	return value
}

func (l *freeList[T]) putValue(value *T) {
	if len(*l) < maxFreeCount {
		*l = append(*l, value)
	}
}

// recycleCommit requires that the commit of m has just finished its decision.
func (e *engine) recycleCommit(m *member) {
	for _, item := range m.decision.entries {
		if !item.wasShared && !item.isKept && !item.isReading && !item.isNotified {
			*item = entry{}
			e.cache.freeEntries.putValue(item)
		}
	}
	recycleDecision(m.decision)
	*m = member{onReply: m.onReply}
	e.chain.freeMembers.putValue(m)
}
