package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/valkey-io/valkey-go"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

const valkeyLogKey = "log"

//go:embed append.lua
var valkeyScript string

// valkeyStore is one unreplicated node that syncs its log before each reply. A unique
// tag is its append's idempotency key, so it needs no counter.
type valkeyStore struct {
	client valkey.Client
	script *valkey.Lua
}

func startValkey(ctx context.Context, s *servers, _ int) (peerStore, error) {
	ports, err := findFreePorts(1)
	if err != nil {
		return nil, err
	}
	// A batch is one command, so I/O threads would have little to do.
	if err := s.startProcess("valkey-server", "--bind", "127.0.0.1", "--port", strconv.Itoa(ports[0]),
		"--appendonly", "yes", "--appendfsync", "always", "--auto-aof-rewrite-percentage", "0", "--save", ""); err != nil {
		return nil, err
	}
	store := &valkeyStore{script: valkey.NewLuaScript(valkeyScript)}
	return store, s.waitUntilReady(ctx, func(context.Context) (err error) {
		store.client, err = valkey.NewClient(valkey.ClientOption{
			InitAddress: []string{fmt.Sprint("127.0.0.1:", ports[0])}, ForceSingleClient: true, DisableCache: true, DisableRetry: true,
		})
		return err
	})
}

func (v *valkeyStore) Close() error {
	v.client.Close()
	return nil
}

func (v *valkeyStore) appendBatch(ctx context.Context, batch []pendingAppend) error {
	keys, arguments := []string{valkeyLogKey}, []string{strconv.Itoa(len(batch))}
	for _, a := range batch {
		event := &a.Events[0]
		keys = append(keys, a.IdempotencyKey)
		arguments = append(arguments, strconv.FormatInt(event.GetQuantity(), 10)+"\n"+strings.Join(event.Tags, " ")+"\n"+string(event.Data))
	}
	c := newCounterBatch(batch)
	rules, err := json.Marshal([]any{c.ruleEnds, c.counters, c.increments, c.maxima})
	if err != nil {
		return err
	}
	verdicts, err := v.script.Exec(ctx, v.client, append(keys, c.names...), append(arguments, string(rules))).AsIntSlice()
	setVerdicts(batch, verdicts)
	return err
}

func (v *valkeyStore) readRange(ctx context.Context, after, last uint64) ([]dcb.SequencedEvent, error) {
	entries, err := v.client.Do(ctx, v.client.B().Lrange().Key(valkeyLogKey).Start(int64(after)).Stop(int64(last-1)).Build()).AsStrSlice()
	if err != nil {
		return nil, err
	}
	events := make([]dcb.SequencedEvent, len(entries))
	for i, entry := range entries {
		quantityText, rest, _ := strings.Cut(entry, "\n")
		tags, data, _ := strings.Cut(rest, "\n")
		quantity, err := strconv.ParseInt(quantityText, 10, 64)
		if err != nil {
			return nil, err
		}
		events[i].Position = after + uint64(i) + 1
		events[i].Event = dcb.Event{Type: workload.EventType, Tags: strings.Fields(tags), Quantity: &quantity, Data: []byte(data)}
	}
	return events, nil
}

func (v *valkeyStore) getHead(ctx context.Context) (uint64, error) {
	return v.client.Do(ctx, v.client.B().Llen().Key(valkeyLogKey).Build()).AsUint64()
}
