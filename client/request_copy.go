package client

// The goroutines that read ahead or hedge can outlive a call, so they must not use the caller's memory.

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

func cloneItems(items []dcb.QueryItem) []dcb.QueryItem {
	copies := slices.Clone(items)
	for i, item := range items {
		copies[i] = dcb.QueryItem{Types: slices.Clone(item.Types), Tags: slices.Clone(item.Tags)}
	}
	return copies
}

func cloneGroup(group *dcb.Group) *dcb.Group {
	if group == nil {
		return nil
	}
	return new(*group)
}

func cloneReadRequest(request dcb.ReadRequest) dcb.ReadRequest {
	request.Query.Items, request.ItemAfter, request.Group = cloneItems(request.Query.Items), slices.Clone(request.ItemAfter), cloneGroup(request.Group)
	return request
}
