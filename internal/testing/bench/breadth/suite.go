// Package breadth times each request shape through each interface, and checks every answer.
package breadth

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/internal/testing/bench"
	"github.com/wildgate/tagstore/internal/testing/bench/measure"
	"github.com/wildgate/tagstore/internal/testing/bench/plain"
)

// Options selects the rows and their sizes.
type Options struct {
	// Rows matches the names of the rows to run.
	Rows *regexp.Regexp
	// RowDuration is the time after which a row starts no further operation.
	RowDuration time.Duration
	// EventCount is the size of the data set.
	EventCount      int
	SubscriberCount int
}

// row is one line of the table.
type row struct {
	name         string
	needsDataset bool
	run          func(context.Context) (measurement, error)
}

// Suite is one run of the selected rows.
type Suite struct {
	options Options
	rows    []row
	// runID starts every type and tag, so that runs can share a cluster.
	runID     string
	nameCount atomic.Uint64

	client        *client.Client
	interfaces    map[string]plain.Store
	scrapeServers func(context.Context) measure.ServerSample
	hardware      measure.Hardware
	dataset       *dataset
}

// NewSuite fails if options selects no row or has an invalid size.
func NewSuite(options Options) (*Suite, error) {
	if options.RowDuration <= 0 || options.EventCount < minEventCount || options.SubscriberCount < 1 {
		return nil, fmt.Errorf("duration is %v, events %d and subscribers %d; expected a positive duration, at least %d events and 1 subscriber",
			options.RowDuration, options.EventCount, options.SubscriberCount, minEventCount)
	}
	s := &Suite{options: options, runID: rand.Text()[:6]}
	// Rows that write much come last, so that their background work delays no other row.
	s.rows = slices.Concat(s.listIdleRows(), s.listReadRows(), s.listReplayRows(), []row{s.newSubscriberRow()}, s.listConditionRows(), s.listAppendRows())
	s.rows = slices.DeleteFunc(s.rows, func(r row) bool { return !options.Rows.MatchString(r.name) })
	if len(s.rows) == 0 {
		return nil, fmt.Errorf("rows is %q, which matches no row name", options.Rows)
	}
	return s, nil
}

// Run writes the table as Markdown, and stops at the first error or wrong
// answer. The cluster of config must have no other writers.
func (s *Suite) Run(ctx context.Context, config client.Config, output io.Writer) error {
	cluster, err := bench.ConnectCluster(ctx, config)
	if err != nil {
		return err
	}
	defer cluster.Close()
	s.scrapeServers = cluster.GetTarget().ScrapeServers
	if s.client, err = client.Connect(ctx, config); err != nil {
		return err
	}
	defer s.client.Close()
	if s.interfaces, err = connectInterfaces(ctx, s.client, config); err != nil {
		return err
	}
	if s.hardware, err = measure.ProbeHardware(ctx, config.Endpoints[0]); err != nil {
		return fmt.Errorf("probe the hardware: %w", err)
	}
	return s.runRows(ctx, output)
}

func (s *Suite) runRows(ctx context.Context, output io.Writer) (err error) {
	fmt.Fprintf(output, "%s, %d cores; fsync %.2f ms; round trip %.2f ms; data set of %d events.\n\n%s",
		s.hardware.Processor, s.hardware.CoreCount, s.hardware.Fsync, s.hardware.RoundTrip, s.options.EventCount, tableHeader)
	for _, r := range s.rows {
		if r.needsDataset && s.dataset == nil {
			if s.dataset, err = s.loadDataset(ctx); err != nil {
				return fmt.Errorf("load the data set: %w", err)
			}
		}
		measured, err := r.run(ctx)
		if err != nil {
			return fmt.Errorf("row %q: %w", r.name, err)
		}
		if err := measured.writeRow(output, r.name); err != nil {
			return err
		}
	}
	return nil
}

// generateName returns a type or tag that no event has yet.
func (s *Suite) generateName() string {
	return s.runID + ":" + strconv.FormatUint(s.nameCount.Add(1), 36)
}
