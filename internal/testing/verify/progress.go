package verify

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
)

const pollInterval = 25 * time.Millisecond

func sleepFor(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// waitUntil repeats check until it succeeds. After timeout it reports a stall
// that names condition and the last two errors, since the last is often the timeout itself.
func waitUntil(ctx context.Context, timeout time.Duration, condition string, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("stall: waited %s until %s", timeout, condition))
	defer cancel()
	var previousErr error
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if sleepFor(ctx, pollInterval); ctx.Err() != nil {
			return errors.Join(context.Cause(ctx), previousErr, err)
		}
		previousErr = err
	}
}

// probeStore commits an append that is stored on many partitions and checked on
// all of them, and then reads from all of them.
func (l *load) probeStore(ctx context.Context, store *client.Client) error {
	head := l.head.Load()
	event := l.probes.GenerateEvent(head, dcb.MaxEventTags/2)
	limit := dcb.Limit{Item: dcb.QueryItem{Types: []string{event.Type}}, MaxCount: new(uint64(math.MaxInt64))}
	if err := l.sendAppends(ctx, store, &dcb.AppendRequest{Events: []dcb.Event{event}, Limits: []dcb.Limit{limit}})[0]; err != nil {
		return err
	}
	_, err := l.sendRead(ctx, store, &dcb.ReadRequest{Backwards: true, Limit: 10})
	return err
}

// waitForGateways requires progress through every node except the one at skippedEndpoint.
func (l *load) waitForGateways(ctx context.Context, skippedEndpoint string) error {
	for _, g := range *l.gateways.Load() {
		if g.endpoint == skippedEndpoint {
			continue
		}
		probe := func(ctx context.Context) error { return l.probeStore(ctx, g.client) }
		if err := waitUntil(ctx, l.config.RecoveryTimeout, "gateway "+g.endpoint+" commits and reads", probe); err != nil {
			return err
		}
	}
	return nil
}

// waitForApplications requires progress of every failover client, its decider
// and its subscription.
func (l *load) waitForApplications(ctx context.Context) error {
	if err := l.subscriptionError.Load(); err != nil {
		return *err
	}
	head := l.head.Load()
	for index, app := range l.applications {
		err := waitUntil(ctx, l.config.RecoveryTimeout, fmt.Sprintf("client %d makes progress", index), func(ctx context.Context) error {
			if position := app.followedPosition.Load(); position < head {
				return fmt.Errorf("its subscription is at position %d; expected at least %d", position, head)
			}
			for _, generateCommand := range []func(uint64) (string, string){l.probes.GenerateCommand, l.probes.GenerateTotalsCommand} {
				key, command := generateCommand(l.head.Load())
				if err := l.sendCommand(ctx, app, key, key, command); err != nil {
					return fmt.Errorf("decide %q: %w", command, err)
				}
			}
			return l.probeStore(ctx, app.client)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
