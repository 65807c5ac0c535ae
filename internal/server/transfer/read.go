// Package transfer reads whole appends from one cluster and commits them in another. Backup, restore, import and a standby share it.
package transfer

import (
	"context"
	"fmt"
	"strconv"

	"google.golang.org/grpc"

	"github.com/wildgate/tagstore/internal/cluster/backend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// DecodedBytesHeader has the EstimateDecodedBytes of a page in the header of its gRPC response.
const DecodedBytesHeader = "tagstore-decoded-bytes"

type storedAppend = tagstorev1.StoredAppend

// PageReader returns one page of the appends that start in (after, through].
type PageReader func(ctx context.Context, after, through uint64) (*tagstorev1.ReadAppendsResponse, error)

// ReceivePage calls ReadAppends, and passes the page's DecodedBytesHeader to reserve before it receives the page. It passes
// assumedBytes if the source announces no size. Its error is ErrPageNotReserved or one of gRPC.
func ReceivePage(ctx context.Context, connection grpc.ClientConnInterface, request *tagstorev1.ReadAppendsRequest, reserve func(decodedBytes int64) bool,
	assumedBytes int64, options ...grpc.CallOption,
) (page *tagstorev1.ReadAppendsResponse, isAnnounced bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, tagstorev1.Backup_ReadAppends_FullMethodName, options...)
	if err == nil {
		err = stream.SendMsg(request)
	}
	if err != nil {
		return nil, false, err
	}
	// A failed call has no header, and RecvMsg returns its error.
	if header, _ := stream.Header(); header != nil {
		for _, value := range header.Get(DecodedBytesHeader) {
			if announced, err := strconv.ParseUint(value, 10, 32); err == nil {
				assumedBytes, isAnnounced = int64(announced), true
			}
		}
		if !reserve(assumedBytes) {
			return nil, isAnnounced, ErrPageNotReserved
		}
	}
	page = new(tagstorev1.ReadAppendsResponse)
	if err := stream.RecvMsg(page); err != nil {
		return nil, isAnnounced, err
	}
	return page, isAnnounced, nil
}

// ConvertPage returns page as the Backup service sends it.
func ConvertPage(page backend.RecordPage) *tagstorev1.ReadAppendsResponse {
	appends := make([]*storedAppend, len(page.Appends))
	for index, stored := range page.Appends {
		appends[index] = &storedAppend{
			IdempotencyKey: stored.Key, Events: tagstorev1.FromEvents(stored.Events), Position: stored.Position, TimestampUnixMicros: stored.Timestamp,
			Result: stored.Receipt.Result, CommandHash: stored.Receipt.CommandHash,
		}
	}
	return &tagstorev1.ReadAppendsResponse{Appends: appends, Covered: page.Covered}
}

// ReadAppendAt returns the append that has the event at position, or nil if position is 0.
func (readPage PageReader) ReadAppendAt(ctx context.Context, position uint64) (last *storedAppend, err error) {
	// A page has the appends that start in its range, so the search steps back until it reaches the start of the last one.
	for through, length := position, uint64(1); through > 0 && last == nil; length *= 2 {
		start := through - min(through, length)
		for after := start; after < through; {
			page, err := readPage(ctx, after, through)
			if err != nil {
				return nil, err
			}
			if after = page.Covered; len(page.Appends) > 0 {
				last = page.Appends[len(page.Appends)-1]
			}
		}
		through = start
	}
	return last, nil
}

// AdvancePosition moves position past appends, which must follow it without a gap.
func AdvancePosition(position *uint64, appends []*storedAppend) error {
	for _, stored := range appends {
		if stored.Position != *position+1 {
			return fmt.Errorf("no append starts at position %d; the next one starts at %d", *position+1, stored.Position)
		}
		*position = stored.GetLastPosition()
	}
	return nil
}

// CountEvents sums the events of appends.
func CountEvents(appends []*storedAppend) (eventCount uint64) {
	for _, stored := range appends {
		eventCount += uint64(len(stored.Events))
	}
	return eventCount
}

// SendValue sends value on channel unless ctx ends first.
func SendValue[T any](ctx context.Context, channel chan<- T, value T) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
