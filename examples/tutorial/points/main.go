// Command points awards loyalty points for the stored purchases. It is step 4 of docs/tutorial.md.
package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/projection"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/examples/internal/example"
)

const pollInterval = 50 * time.Millisecond

var loyaltyPoints = projection.Projection{
	Name:  "loyalty-points",
	Query: dcb.Query{Items: []dcb.QueryItem{{Types: []string{"TicketsPurchased"}}}},
	Handle: func(_ context.Context, event dcb.SequencedEvent) ([]dcb.Event, error) {
		points := 10 * event.GetQuantity()
		return []dcb.Event{{Type: "PointsEarned", Tags: event.Tags, Quantity: &points}}, nil
	},
}

// awardPoints runs the projection until it has handled the purchases that are stored at the start.
func awardPoints(ctx context.Context, store *client.Client, output io.Writer) error {
	latest, err := store.Read(ctx, dcb.ReadRequest{Query: loyaltyPoints.Query, Backwards: true, Limit: 1})
	if err != nil || len(latest.Events) == 0 {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	runContext, stop := context.WithCancel(ctx)
	defer stop()
	group.Go(func() error {
		defer stop()
		return waitForCheckpoint(ctx, store, latest.Events[0].Position)
	})
	group.Go(func() error {
		if err := projection.Run(runContext, store, loyaltyPoints); runContext.Err() == nil {
			return err
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(output, "handled the purchases through position %d\n", latest.Events[0].Position)
	return nil
}

func waitForCheckpoint(ctx context.Context, store *client.Client, position uint64) error {
	for ; ; time.Sleep(pollInterval) {
		if checkpoint, err := projection.GetCheckpoint(ctx, store, loyaltyPoints.Name); err != nil || checkpoint >= position {
			return err
		}
	}
}

func main() { example.RunMain(awardPoints) }
