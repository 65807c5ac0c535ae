package load

import (
	"context"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/plain"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// SelectStore returns the interface that the plan gives the worker. The bystanders of a storm always use connection.
func (w *Worker) SelectStore(ctx context.Context, connection *client.Client, config client.Config) (Store, error) {
	name := w.Plan.Interface
	if name != workload.InterfaceGRPC && name != workload.InterfaceHTTP || w.Plan.Sources[w.Index].Kind != workload.KindContended {
		return connection, nil
	}
	overGRPC, overHTTP, err := plain.ConnectStores(ctx, connection, config)
	if name == workload.InterfaceGRPC {
		return unaryStore{overGRPC}, err
	}
	return unaryStore{overHTTP}, err
}

// unaryStore runs each call on a goroutine of its own, and returns a whole read as one page.
type unaryStore struct{ plain.Store }

func (s unaryStore) AppendAsync(ctx context.Context, request *dcb.AppendRequest, done func(dcb.AppendResult, error)) {
	go func() { done(s.Append(ctx, *request)) }()
}

func (s unaryStore) ReadPageAsync(ctx context.Context, request *dcb.ReadRequest, done func(dcb.ReadPage, error)) {
	go func() {
		var events []dcb.SequencedEvent
		position, err := s.ReadEvents(ctx, *request, func(event *dcb.SequencedEvent) error {
			events = append(events, *event)
			return nil
		})
		done(dcb.ReadPage{Events: events, Position: position}, err)
	}()
}
