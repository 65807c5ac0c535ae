package decide

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/totals"
)

// foldVersion is the fold of an item's events through position. Nothing modifies its value or events once another goroutine can see them.
type foldVersion struct {
	value any
	// events are those behind value, if that has references and its fold no clone function. byteCount is about their size.
	events    []*dcb.Event
	byteCount int
	hasEvents bool
	position  uint64
}

// foldInput is a fold of a direct call.
type foldInput struct {
	item core.Item
	// seen is the version of the current run, and next also has that run's events.
	seen, next foldVersion
}

type foldKey struct {
	fold    *core.Fold
	tagsKey uint64
}

type foldEntry struct {
	tags           []string
	version        foldVersion
	contendedUntil time.Duration
}

// foldCache has the states of the folds of direct calls. A state may be outdated, which the plain condition then reveals. It is safe for concurrent use.
type foldCache struct {
	client *client.Client
	stats  *counters
	reads  singleflight.Group
	// minWeight makes the bound on the bytes of entries a bound on their number too.
	minWeight int

	mutex   sync.Mutex
	entries totals.Cache[foldKey, *foldEntry]
}

func newFoldCache(c *client.Client, stats *counters, maxItemCount, maxByteCount int) *foldCache {
	return &foldCache{client: c, stats: stats, minWeight: max(maxByteCount/maxItemCount, 1), entries: totals.Cache[foldKey, *foldEntry]{MaxWeight: maxByteCount}}
}

// findEntry requires the mutex.
func (c *foldCache) findEntry(item core.Item) *foldEntry {
	if entry := c.entries.GetValue(foldKey{item.Fold, item.Key}); entry != nil && slices.Equal(entry.tags, item.Tags) {
		return entry
	}
	return nil
}

// findVersion returns the initial state at position 0 for an item that is not cached.
func (c *foldCache) findVersion(item core.Item) (version foldVersion, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.findEntry(item); entry != nil {
		return entry.version, true
	}
	return foldVersion{value: item.Fold.Initial}, false
}

func (c *foldCache) storeVersion(item core.Item, version foldVersion) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.findEntry(item)
	if entry == nil {
		entry = &foldEntry{tags: slices.Clone(item.Tags)}
	} else if version.position <= entry.version.position {
		return
	} else if version.byteCount == entry.version.byteCount {
		entry.version = version
		return
	}
	entry.version = version
	c.entries.SetValue(foldKey{item.Fold, item.Key}, entry, max(version.byteCount, c.minWeight))
}

func (c *foldCache) markContended(item core.Item, until time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.findEntry(item); entry != nil {
		entry.contendedUntil = until
	}
}

func (c *foldCache) isContended(inputs []foldInput, now time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(inputs, func(input foldInput) bool {
		entry := c.findEntry(input.item)
		return entry != nil && now < entry.contendedUntil
	})
}

// loadInputs gives each input a version that includes minPosition, or with before the one that precedes that position.
func (c *foldCache) loadInputs(ctx *callContext, inputs []foldInput, minPosition, before uint64) error {
	err := c.readInputs(ctx, inputs, minPosition, before)
	if isPanic(err) {
		// A shared read may have begun before an erasure that precedes this call. The next one begins after the call.
		return c.readInputs(ctx, inputs, minPosition, before)
	}
	return err
}

func isPanic(err error) bool {
	_, isFound := errors.AsType[*PanicError](err)
	return isFound
}

func (c *foldCache) readInputs(ctx *callContext, inputs []foldInput, minPosition, before uint64) error {
	var reads []<-chan singleflight.Result
	for i := range inputs {
		item := inputs[i].item
		if version, isCached := c.findVersion(item); isCached && version.position >= minPosition && before == 0 {
			inputs[i].seen = version
			continue
		}
		if reads == nil {
			reads = make([]<-chan singleflight.Result, len(inputs))
		}
		// Calls share a read only if it began after their conflict had committed.
		reads[i] = c.reads.DoChan(fmt.Sprintf("%p %q %d %d", item.Fold, item.Tags, minPosition, before), func() (any, error) {
			return c.readItem(ctx.detach(), item, before)
		})
	}
	for i, read := range reads {
		if read == nil {
			continue
		}
		select {
		case result := <-read:
			if inputs[i].seen = result.Val.(foldVersion); result.Err != nil {
				return result.Err
			}
		case <-ctx.Done():
			return fmt.Errorf("%w (%w)", dcb.Errorf(dcb.CodeUnavailable, "the events of a fold were not read"), ctx.Err())
		}
	}
	return nil
}

func (c *foldCache) readItem(ctx context.Context, item core.Item, before uint64) (foldVersion, error) {
	start := foldVersion{value: item.Fold.Initial}
	if before == 0 {
		start, _ = c.findVersion(item)
	}
	return c.extendVersion(ctx, item, start, before)
}

// extendVersion folds the events after start. It folds all events instead if one of those in start may have been erased.
func (c *foldCache) extendVersion(ctx context.Context, item core.Item, start foldVersion, before uint64) (foldVersion, error) {
	builder := versionBuilder{item: item, stats: c.stats, version: start}
	query := dcb.Query{Items: []dcb.QueryItem{{Types: item.Fold.Types, Tags: item.Tags}}, IncludesErasures: start.position > 0}
	for page, err := range c.client.ReadPages(ctx, dcb.ReadRequest{Query: query, After: start.position, Before: before, ClusterID: c.client.ClusterID()}) {
		for i := 0; i < len(page.Events) && err == nil; i++ {
			if page.Events[i].IsTombstone() {
				return c.extendVersion(ctx, item, foldVersion{value: item.Fold.Initial}, before)
			}
			err = builder.applyEvent(core.FoldEvent{Event: &page.Events[i].Event, Position: page.Events[i].Position})
		}
		if isPanic(err) && start.position > 0 {
			// A tombstone may follow the event.
			return c.extendVersion(ctx, item, foldVersion{value: item.Fold.Initial}, before)
		}
		if builder.version.position = page.Position; err != nil {
			return foldVersion{}, err
		}
	}
	if before == 0 {
		c.storeVersion(item, builder.version)
	}
	return builder.version, nil
}

// takeStates returns the arguments of Decider.Decide for inputs. An item that the query repeats has one state.
func (c *foldCache) takeStates(inputs []foldInput, trustsDecide bool) (states []State, err error) {
	defer recoverPanic(&err)
	states = make([]State, len(inputs))
	for i := range inputs {
		input := &inputs[i]
		first := slices.IndexFunc(inputs[:i], func(other foldInput) bool {
			return other.item.Fold == input.item.Fold && other.item.IsSubsetOf(input.item) && input.item.IsSubsetOf(other.item)
		})
		switch {
		case first >= 0:
			states[i], input.seen = states[first], inputs[first].seen
		case trustsDecide:
			states[i] = State{fold: input.item.Fold, value: input.seen.value}
		default:
			states[i] = State{fold: input.item.Fold, value: input.seen.copyValue(input.item.Fold, c.stats)}
		}
	}
	return states, nil
}

func buildCondition(inputs []foldInput, clusterID string) *dcb.AppendCondition {
	condition := &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{IncludesErasures: true}, ItemAfter: make([]uint64, len(inputs)), ClusterID: clusterID}
	for i := range inputs {
		item := inputs[i].item
		condition.FailIfEventsMatch.Items = append(condition.FailIfEventsMatch.Items, dcb.QueryItem{Types: item.Fold.Types, Tags: item.Tags})
		condition.ItemAfter[i] = inputs[i].seen.position
	}
	return condition
}

// foldOwnEvents precedes the append of events, so that a panic on them fails only their command.
func (c *foldCache) foldOwnEvents(inputs []foldInput, events []dcb.Event) error {
	for i := range inputs {
		builder := versionBuilder{item: inputs[i].item, stats: c.stats, version: inputs[i].seen}
		for j := range events {
			if event := &events[j]; builder.item.Matches(event) {
				if err := builder.applyEvent(core.FoldEvent{Event: event}); err != nil {
					return err
				}
			}
		}
		inputs[i].next = builder.version
	}
	return nil
}

// applyCommit advances the items without a read, since the condition has shown that the run saw all their earlier events.
func (c *foldCache) applyCommit(inputs []foldInput, lastPosition uint64) {
	for i := range inputs {
		inputs[i].next.position = lastPosition
		c.storeVersion(inputs[i].item, inputs[i].next)
	}
}

// copyValue does not recover from panics.
func (v *foldVersion) copyValue(fold *core.Fold, stats *counters) any {
	switch functions := getFunctions(fold); {
	case !functions.hasReferences || !v.hasEvents:
		return v.value
	case functions.cloneState != nil:
		return functions.cloneState(v.value)
	default:
		return refoldEvents(fold, v.events, stats)
	}
}

// versionBuilder folds events into a copy of a shared version, which it makes at the first event.
type versionBuilder struct {
	item     core.Item
	stats    *counters
	version  foldVersion
	isCopied bool
}

func (b *versionBuilder) applyEvent(event core.FoldEvent) (err error) {
	defer recoverFoldPanic(&err, event)
	v, functions := &b.version, getFunctions(b.item.Fold)
	if !b.isCopied {
		v.value, v.events, b.isCopied = v.copyValue(b.item.Fold, b.stats), slices.Clip(v.events), true
	}
	v.value, v.hasEvents = functions.applyCopyOfEvent(v.value, event.Event), true
	if functions.hasReferences && functions.cloneState == nil {
		detached, byteCount := detachEvent(event.Event)
		v.events, v.byteCount = append(v.events, detached), v.byteCount+byteCount
	}
	return nil
}
