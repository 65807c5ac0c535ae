package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// About maxCheckedKeys appends have their key looked up and used again, and the items of checkedItemCount events are read and counted.
const (
	maxCheckedKeys   = 20_000
	checkedItemCount = 100
)

type storedLog []*tagstorev1.StoredAppend

func readLog(endpoint string) (appends storedLog, _ error) {
	connection := dialNode(endpoint)
	defer connection.Close()
	head, err := tagstorev1.NewEventStoreClient(connection).Head(context.Background(), &tagstorev1.HeadRequest{})
	for after := uint64(0); err == nil && after < head.Position; {
		var page *tagstorev1.ReadAppendsResponse
		page, err = tagstorev1.NewBackupClient(connection).ReadAppends(context.Background(), &tagstorev1.ReadAppendsRequest{After: after, Through: head.Position})
		appends, after = append(appends, page.GetAppends()...), page.GetCovered()
	}
	return appends, err
}

// checkCluster allows the two logs to differ in length, since each start decides anew which unacknowledged appends commit.
func checkCluster(endpoints []string, before storedLog, acknowledged map[string]uint64) error {
	ctx := context.Background()
	store, err := client.Connect(ctx, client.Config{Endpoints: endpoints})
	if err != nil {
		return err
	}
	defer store.Close()
	// This waits for a leader.
	if _, err := store.Append(ctx, dcb.AppendRequest{Events: []dcb.Event{{Type: "Upgraded", Tags: []string{"tag:1"}}}}); err != nil {
		return err
	}
	after, err := readLog(endpoints[0])
	if err != nil {
		return err
	}
	oldCount := slices.IndexFunc(after, func(stored *tagstorev1.StoredAppend) bool { return stored.Events[0].Type == "Upgraded" })
	var events []dcb.SequencedEvent
	foundCount := 0
	for index, stored := range after {
		if stored.Position != uint64(len(events))+1 || index < min(len(before), oldCount) && !proto.Equal(stored, before[index]) {
			return fmt.Errorf("append %d, at position %d after %d events, differs from that of the earlier release", index, stored.Position, len(events))
		}
		if acknowledged[stored.IdempotencyKey] == stored.Position {
			foundCount++
		}
		for _, event := range stored.ToDCB().Events {
			events = append(events, dcb.SequencedEvent{Event: event, Position: uint64(len(events)) + 1, Timestamp: time.UnixMicro(stored.TimestampUnixMicros)})
		}
	}
	if foundCount != len(acknowledged) || foundCount == 0 {
		return fmt.Errorf("the log has %d of %d acknowledged appends", foundCount, len(acknowledged))
	}
	var group errgroup.Group
	group.SetLimit(64)
	for index, stored := range after {
		if index >= len(after)-maxCheckedKeys/4 || rand.N(len(after)) < maxCheckedKeys {
			group.Go(func() error { return checkKey(ctx, store, stored) })
		}
	}
	items := []dcb.QueryItem{{}, {Types: []string{"Type1"}}}
	for range checkedItemCount {
		if event := events[rand.N(len(events))]; len(event.Tags) > 0 {
			items = append(items, dcb.QueryItem{Tags: event.Tags[:1]}, dcb.QueryItem{Types: []string{event.Type}, Tags: event.Tags[:min(2, len(event.Tags))]})
		}
	}
	err = group.Wait()
	group.SetLimit(4)
	for _, item := range items {
		group.Go(func() error { return checkItem(ctx, store, item, events) })
	}
	if err == nil {
		if err = group.Wait(); err == nil {
			log.Printf("checked %d events; %d appends before and %d after, %d acknowledged to the checked writers", len(events), len(before), oldCount, foundCount)
		}
	}
	return err
}

func checkKey(ctx context.Context, store *client.Client, stored *tagstorev1.StoredAppend) error {
	request, last := stored.ToDCB(), stored.Position+uint64(len(stored.Events))-1
	status, err := store.LookupKey(ctx, dcb.KeyRequest{IdempotencyKey: stored.IdempotencyKey})
	if err != nil || status.FirstPosition != stored.Position || status.LastPosition != last || !bytes.Equal(status.Receipt.Result, stored.Result) || status.Receipt.CommandHash != stored.CommandHash {
		return fmt.Errorf("the key at position %d has the status %+v: %w", stored.Position, status, err)
	}
	if stored.Position%2 == 0 {
		// Only the content digest then identifies the append.
		request.Events[0].Metadata = map[string]string{"is": "resent"}
	}
	if result, err := store.Append(ctx, request); err != nil || result != (dcb.AppendResult{FirstPosition: stored.Position, LastPosition: last, Duplicate: true}) {
		return fmt.Errorf("resending the append at position %d gave %+v: %w", stored.Position, result, err)
	}
	return nil
}

func checkItem(ctx context.Context, store *client.Client, item dcb.QueryItem, events []dcb.SequencedEvent) error {
	var expected []*dcb.SequencedEvent
	var total dcb.Total
	for index := range events {
		if event := &events[index]; item.Matches(&event.Event) {
			expected, total.Count, total.Quantity = append(expected, event), total.Count+1, total.Quantity+event.GetQuantity()
		}
	}
	var query dcb.Query
	if len(item.Types)+len(item.Tags) > 0 {
		query.Items = []dcb.QueryItem{item}
		if counted, err := store.Count(ctx, dcb.CountRequest{Items: query.Items}); err != nil || counted.Totals[0] != total {
			return fmt.Errorf("the total of %+v is %+v, expected %+v: %w", item, counted, total, err)
		}
	}
	for page, err := range store.ReadPages(ctx, dcb.ReadRequest{Query: query}) {
		if err != nil {
			return err
		}
		for _, event := range page.Events {
			if len(expected) == 0 || event.Position != expected[0].Position || !event.Timestamp.Equal(expected[0].Timestamp) || !reflect.DeepEqual(event.Event, expected[0].Event) {
				return fmt.Errorf("the read of %+v has an unexpected event at position %d", item, event.Position)
			}
			expected = expected[1:]
		}
	}
	if len(expected) > 0 {
		return fmt.Errorf("the read of %+v lacks position %d", item, expected[0].Position)
	}
	return nil
}
