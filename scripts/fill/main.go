// Command fill appends small events in large batches, to prepare a large store
// for a measurement. See docs/performance.md.
package main

import (
	"context"
	"flag"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
)

const (
	eventsPerAppend   = 250
	writersPerGateway = 24
	showCount         = 200_000
	customerCount     = 40_000_000
)

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:7401", "gRPC addresses, as HOST:PORT,...")
	eventCount := flag.Int64("events", 100_000_000, "number of events, rounded down to whole appends")
	sharesTag := flag.Bool("shared-tag", false, "give all events of an append one tag, so that only two partitions store it")
	flag.Parse()
	if err := fillStore(strings.Split(*endpoints, ","), *eventCount, *sharesTag); err != nil {
		log.Fatal(err)
	}
}

func fillStore(endpoints []string, eventCount int64, sharesTag bool) error {
	var remainingCount atomic.Int64
	remainingCount.Store(eventCount)
	writers, ctx := errgroup.WithContext(context.Background())
	for _, endpoint := range endpoints {
		store, err := client.Connect(ctx, client.Config{Endpoints: []string{endpoint}})
		if err != nil {
			return err
		}
		defer store.Close()
		for range writersPerGateway {
			writers.Go(func() error {
				for remainingCount.Add(-eventsPerAppend) >= 0 {
					if _, err := store.Append(ctx, dcb.AppendRequest{Events: buildEvents(sharesTag)}); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return writers.Wait()
}

func buildEvents(sharesTag bool) []dcb.Event {
	if sharesTag {
		tags := []string{"s:" + strconv.FormatInt(rand.Int64N(showCount), 36)}
		return slices.Repeat([]dcb.Event{{Type: "Sold", Tags: tags}}, eventsPerAppend)
	}
	events := make([]dcb.Event, eventsPerAppend)
	for i := range events {
		show, customer := strconv.FormatInt(rand.Int64N(showCount), 36), strconv.FormatInt(rand.Int64N(customerCount), 36)
		events[i] = dcb.Event{Type: "Sold", Tags: []string{"c:" + customer, "s:" + show}}
	}
	return events
}
