package apitest

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

// NewLargeAppend returns NewAppend with 64 KiB of data in each event. The events share that array.
func NewLargeAppend(eventCount int, tag string) *dcb.AppendRequest {
	request, data := NewAppend(eventCount, tag), make([]byte, 64<<10)
	for index := range request.Events {
		request.Events[index].Data = data
	}
	return request
}

// ReservingLane is a Lane that asks backend.Call.ReserveMemory for each page of a forward read, as if that were one append.
type ReservingLane struct{ *Lane }

// SubmitReads implements backend.Backend.
func (l ReservingLane) SubmitReads(calls []backend.ReadCall) {
	for _, call := range calls {
		page, err := l.Read(call.Request)
		if byteCount := memory.EstimatePageBytes(page.Events); call.MaxResultBytes != 0 && byteCount > call.MaxResultBytes {
			page.Events, page.Position, page.HasMore = nil, call.Request.After, true
		} else if !call.ReserveMemory(byteCount, byteCount) {
			page, err = dcb.ReadPage{}, backend.ErrNoMemory
		}
		call.Done(page, err)
	}
}
