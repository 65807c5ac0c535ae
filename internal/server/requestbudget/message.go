package requestbudget

import (
	"context"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// SmallMessageBytes is about the size of a connection's own buffers. Such a message never waits.
	SmallMessageBytes = 32 << 10
	// mediumMessageBytes covers a full batch of calls, and one event of the largest size in base64.
	mediumMessageBytes = 3 << 19
	// A call waits for at most waitTimeout.
	waitTimeout = 3 * time.Second
	// While a message waits, an upload loses its reservation if it has taken longer than
	// uploadGracePeriod plus the time for its received bytes at minUploadBytesPerSecond,
	// or has sent nothing for uploadGracePeriod.
	uploadGracePeriod       = 2 * time.Second
	minUploadBytesPerSecond = 256 << 10
	// A complete message loses it after holdTimeout, which only a client that reads no answers reaches.
	holdTimeout = 20 * time.Second
)

// origin is the zero of Message.deadline.
var origin = time.Now()

// messagePool serves the messages of one size class in the order of their arrival.
type messagePool struct {
	capacity, maxMessageBytes int64
	free                      *semaphore.Weighted

	// mutex guards the fields below.
	mutex      sync.Mutex
	holders    map[*Message]struct{}
	lastSearch time.Time
}

func newMessagePool(capacity, maxMessageBytes int64) *messagePool {
	return &messagePool{capacity: capacity, maxMessageBytes: maxMessageBytes, free: semaphore.NewWeighted(capacity), holders: map[*Message]struct{}{}}
}

func (p *messagePool) acquireBytes(ctx context.Context, byteCount int64, isStream bool) error {
	if p.free.TryAcquire(byteCount) {
		return nil
	}
	p.abortStalledHolders()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if !isStream {
		defer time.AfterFunc(waitTimeout, cancel).Stop()
	}
	go func() {
		for time.Sleep(retryDelay); ctx.Err() == nil; time.Sleep(retryDelay) {
			p.abortStalledHolders()
		}
	}()
	if p.free.Acquire(ctx, byteCount) != nil {
		return newOverloadedError("this node's %d bytes for requests of up to %d bytes are in use", p.capacity, p.maxMessageBytes)
	}
	return nil
}

func (p *messagePool) abortStalledHolders() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.lastSearch) < retryDelay {
		return
	}
	p.lastSearch = time.Now()
	for m := range p.holders {
		if int64(p.lastSearch.Sub(origin)) > m.deadline.Load() && !m.isAborted.Swap(true) {
			m.abort()
		}
	}
}

// Message is the reservation of the message that a call or stream is receiving or processing. One goroutine uses it at a time.
type Message struct {
	class *Class
	abort func()

	// pool is nil while the message is small. It holds reservedBytes, which is
	// less than the message's size if that exceeds the whole pool.
	pool          *messagePool
	reservedBytes int64
	// deadline is the time since origin after which a waiting message aborts this one.
	deadline  atomic.Int64
	isAborted atomic.Bool
}

// Class is a set of callers whose medium messages share a pool.
type Class struct {
	medium, large *messagePool
	isStream      bool
}

// NewMessage returns an empty reservation. abort must end the call without blocking. It is never called after Release has returned.
func (c *Class) NewMessage(abort func()) *Message { return &Message{class: c, abort: abort} }

// Reserve precedes the reading of a message of size bytes. Unless isExact is set, size is a
// lower bound: the reservation then covers its whole size class, and Reserve may be called again.
// A holder of the medium pool may thus wait for the large one, but never the reverse.
func (m *Message) Reserve(ctx context.Context, size int64, isExact bool) error {
	pool := m.class.medium
	if size > pool.maxMessageBytes {
		pool = m.class.large
	}
	if size <= SmallMessageBytes || m.pool == pool || m.pool == m.class.large {
		return nil
	}
	if !isExact {
		size = pool.maxMessageBytes
	}
	size = min(size, pool.capacity)
	m.deadline.Store(math.MaxInt64)
	if err := pool.acquireBytes(ctx, size, m.class.isStream); err != nil {
		return err
	}
	m.Release()
	m.pool, m.reservedBytes = pool, size
	m.deadline.Store(int64(time.Since(origin) + uploadGracePeriod))
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.holders[m] = struct{}{}
	return nil
}

// RecordProgress reports that byteCount further bytes have arrived.
func (m *Message) RecordProgress(byteCount int) {
	if m.pool != nil {
		earned := time.Duration(m.deadline.Load()) + time.Duration(byteCount)*time.Second/minUploadBytesPerSecond
		m.deadline.Store(int64(min(earned, time.Since(origin)+uploadGracePeriod)))
	}
}

// FinishUpload reduces the reservation to the message's actual size.
func (m *Message) FinishUpload(size int) {
	if m.pool == nil {
		return
	}
	excess := max(m.reservedBytes-int64(size), 0)
	m.reservedBytes -= excess
	m.pool.free.Release(excess)
	m.deadline.Store(int64(time.Since(origin) + holdTimeout))
}

// Release ends the reservation. The next message may use m again.
func (m *Message) Release() {
	if m.pool == nil {
		return
	}
	m.pool.mutex.Lock()
	delete(m.pool.holders, m)
	m.pool.mutex.Unlock()
	m.pool.free.Release(m.reservedBytes)
	m.pool = nil
}

// NewReader returns a reader of source that extends the reservation as needed, and records its progress.
func (m *Message) NewReader(ctx context.Context, source io.Reader) io.Reader {
	return &reader{ctx: ctx, message: m, source: source}
}

type reader struct {
	ctx       context.Context
	message   *Message
	source    io.Reader
	readBytes int64
}

func (r *reader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if r.message.isAborted.Load() {
		return 0, newOverloadedError("the request arrived at less than %d bytes a second, while others waited for its memory", minUploadBytesPerSecond)
	}
	r.readBytes += int64(count)
	r.message.RecordProgress(count)
	if refusal := r.message.Reserve(r.ctx, r.readBytes, false); refusal != nil {
		return 0, refusal
	}
	return count, err
}
