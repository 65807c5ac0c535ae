package transfer

import (
	"context"
	"sync"
	"unsafe"

	"github.com/wildgate/tagstore/internal/runtime/memory"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// EstimateDecodedBytes returns the memory of appends once they are decoded.
func EstimateDecodedBytes(appends []*storedAppend) (byteCount int64) {
	for _, stored := range appends {
		byteCount += int64(int(unsafe.Sizeof(tagstorev1.StoredAppend{})) + len(stored.IdempotencyKey) + len(stored.Result))
		for _, event := range stored.Events {
			byteCount += int64(memory.EstimateDecodedBytes(event.SizeVT(), len(event.Tags), len(event.Metadata)))
		}
	}
	return byteCount
}

// Window is the memory that one stage of a transfer holds of a share. It is safe for concurrent use.
type Window struct {
	share    *memory.Share
	maxBytes int64

	mutex     sync.Mutex
	changed   sync.Cond
	heldBytes int64
}

// NewWindow returns an empty window of up to maxBytes, which the caller must close.
func NewWindow(share *memory.Share, maxBytes int64) *Window {
	w := &Window{share: share, maxBytes: maxBytes}
	w.changed.L = &w.mutex
	return w
}

// Acquire waits until byteCount fits, or the window is empty.
func (w *Window) Acquire(ctx context.Context, byteCount int64) error {
	return w.waitUntil(ctx, func() bool { return w.tryAddBytes(byteCount, w.heldBytes == 0) })
}

// Release returns the byteCount of an Acquire.
func (w *Window) Release(byteCount int64) { w.updateState(func() { w.addBytes(-byteCount) }) }

// Close returns all bytes to the share. No other call may run or follow.
func (w *Window) Close() { w.addBytes(-w.heldBytes) }

// addBytes requires w.mutex, and ignores the limit.
func (w *Window) addBytes(byteCount int64) {
	w.heldBytes += byteCount
	w.share.AddBytes(byteCount)
}

// tryAddBytes requires w.mutex. With isExempt it ignores the limit.
func (w *Window) tryAddBytes(byteCount int64, isExempt bool) bool {
	if !isExempt && w.heldBytes+byteCount > min(w.maxBytes, w.share.GetLimit(w.heldBytes)) {
		return false
	}
	w.addBytes(byteCount)
	return true
}

// updateState calls update under w.mutex, and then wakes the callers of waitUntil.
func (w *Window) updateState(update func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	update()
	w.changed.Broadcast()
}

// waitUntil calls isDone under w.mutex, until it returns true or ctx ends.
func (w *Window) waitUntil(ctx context.Context, isDone func() bool) error {
	defer context.AfterFunc(ctx, func() { w.updateState(func() {}) })()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for ; ctx.Err() == nil; w.changed.Wait() {
		if isDone() {
			return nil
		}
	}
	return context.Cause(ctx)
}
