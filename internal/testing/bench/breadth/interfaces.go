package breadth

import (
	"context"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/plain"
)

const (
	goInterface   = "Go client"
	grpcInterface = "plain gRPC"
	httpInterface = "HTTP"

	// defaultConcurrency is the number of small requests in flight.
	defaultConcurrency = 256
)

var interfaceNames = []string{goInterface, grpcInterface, httpInterface}

// connectInterfaces returns, by name, the interfaces of the gateway that connected uses.
func connectInterfaces(ctx context.Context, connected *client.Client, config client.Config) (map[string]plain.Store, error) {
	overGRPC, overHTTP, err := plain.ConnectStores(ctx, connected, config)
	return map[string]plain.Store{goInterface: goStore{connected}, grpcInterface: overGRPC, httpInterface: overHTTP}, err
}

type goStore struct{ *client.Client }

func (g goStore) ReadEvents(ctx context.Context, request dcb.ReadRequest, visit plain.EventVisitor) (position uint64, err error) {
	for page, err := range g.ReadPages(ctx, request) {
		if err == nil {
			position, err = page.Position, plain.VisitEvents(page.Events, visit)
		}
		if err != nil {
			return 0, err
		}
	}
	return position, nil
}
