package api

import (
	"context"
	"io"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A message acquires credit for its size before it is read. The message pools are a
// small part of the memory, because decoding and replication multiply a message about tenfold.

const (
	// smallMessageBytes is about the size of a connection's own buffers. Such a message needs no credit.
	smallMessageBytes = 32 << 10
	// mediumMessageBytes covers a full batch of calls, and one event of the largest size in base64.
	mediumMessageBytes = 3 << 19
	// uploadTimeout bounds the wait of a unary call. It outlasts a stalled client.
	uploadTimeout = credit.StallTimeout * 3 / 2
	// An upload that is slower than minUploadBytesPerSecond counts as stalled.
	minUploadBytesPerSecond = 256 << 10
	// So does a complete message after holdTimeout, which only a client that reads no answers reaches.
	holdTimeout = 20 * time.Second
	// The maps of minReservedMapEntries metadata entries take about as much as a medium message. Fewer need no credit of their own.
	minReservedMapEntries = 16 << 10
)

// upload has the credit of the message that a call or stream is receiving or processing. One goroutine uses it at a time.
type upload struct {
	ctx           context.Context
	client        *credit.Client
	medium, large *credit.Pool
	maps          *credit.Pool
	// timeout is 0 for a stream, which cannot refuse one of its messages.
	timeout time.Duration
	// chargeWait, if set, precedes a wait for credit for size bytes. Its account is closed after the wait.
	chargeWait func(size int64) (*credit.Account, error)

	// pool is nil while the message is small.
	pool          *credit.Pool
	account       *credit.Account
	reservedBytes int64
	stallDeadline time.Time
	// mapAccount is nil unless reserveMaps has taken credit.
	mapAccount *credit.Account
}

func (s *Server) newUpload(ctx context.Context, abort func()) *upload {
	return &upload{ctx: ctx, client: newClient(ctx, abort), medium: s.pools.mediumMessages, large: s.pools.largeMessages, maps: s.pools.metadataMaps, timeout: uploadTimeout}
}

// reserveBytes precedes the reading of a message of size bytes. Unless isExact is set, size is a
// lower bound: the credit then covers its whole size class, and reserveBytes may be called again.
func (u *upload) reserveBytes(size int64, isExact bool) error {
	pool, classBytes := u.medium, int64(mediumMessageBytes)
	if size > classBytes {
		pool, classBytes = u.large, tagstorev1.MaxMessageBytes
	}
	if size <= smallMessageBytes || u.pool == pool || u.pool == u.large {
		return nil
	}
	if !isExact {
		size = classBytes
	}
	u.setStallDeadline(time.Time{})
	account := pool.OpenAccount(u.client)
	if err := u.acquireCredit(account, size); err != nil {
		account.Close()
		return err
	}
	u.releaseCredit()
	u.pool, u.account, u.reservedBytes = pool, account, size
	u.setStallDeadline(time.Now().Add(credit.StallTimeout))
	return nil
}

func (u *upload) acquireCredit(account *credit.Account, size int64) error {
	if u.chargeWait != nil {
		if account.TryAcquire(size) {
			return nil
		}
		waitAccount, err := u.chargeWait(size)
		if err != nil {
			return err
		}
		defer waitAccount.Close()
	}
	return account.Acquire(u.ctx, size, u.timeout)
}

func (u *upload) setStallDeadline(deadline time.Time) {
	u.stallDeadline = deadline
	u.client.SetStallDeadline(deadline)
}

// recordProgress reports that byteCount further bytes have arrived.
func (u *upload) recordProgress(byteCount int) {
	if u.pool != nil {
		remaining := time.Until(u.stallDeadline) + time.Duration(byteCount)*time.Second/minUploadBytesPerSecond
		u.setStallDeadline(time.Now().Add(min(remaining, credit.StallTimeout)))
	}
}

// finishUpload reduces the credit to the message's actual size.
func (u *upload) finishUpload(size int) {
	if u.pool != nil {
		u.account.Release(max(u.reservedBytes-int64(size), 0))
		u.setStallDeadline(time.Now().Add(holdTimeout))
	}
}

// reserveMaps precedes the decoding of a message with entryCount metadata entries. Each takes over ten times its encoding.
func (u *upload) reserveMaps(entryCount int) error {
	if entryCount < minReservedMapEntries {
		return nil
	}
	u.mapAccount = u.maps.OpenAccount(u.client)
	u.setStallDeadline(time.Time{})
	defer func() { u.setStallDeadline(time.Now().Add(holdTimeout)) }()
	return u.mapAccount.Acquire(u.ctx, memory.EstimateMapBytes(entryCount), u.timeout)
}

// releaseCredit lets the next message use u.
func (u *upload) releaseCredit() {
	if u.mapAccount != nil {
		u.mapAccount.Close()
		u.mapAccount = nil
	}
	if u.pool != nil {
		u.account.Close()
		u.pool = nil
	}
}

// uploadReader extends the credit of upload as needed, and records its progress.
type uploadReader struct {
	upload    *upload
	source    io.Reader
	readBytes int64
}

func (r *uploadReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if r.upload.client.IsAborted() {
		return 0, credit.NewRefusal("the request arrived at less than %d bytes a second, while others waited for its memory", minUploadBytesPerSecond)
	}
	r.readBytes += int64(count)
	r.upload.recordProgress(count)
	if refusal := r.upload.reserveBytes(r.readBytes, false); refusal != nil {
		return 0, refusal
	}
	return count, err
}

func isRefusal(err error) bool { return dcb.GetCode(err) == dcb.CodeOverloaded }
