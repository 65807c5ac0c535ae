package decide

import (
	"context"
	"errors"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
)

// ErrClosed is returned for commands that are unanswered when Handle.Close is
// called, which may have committed, and for later ones.
var ErrClosed = errors.New("the decider is closed")

// Handle runs the commands of one registered decider. It is safe for concurrent use.
type Handle[Command, Result any] struct {
	engine       *engine
	cloneCommand func(Command) Command
}

// Register starts decider on c. From then until Close, the process may also
// run commands that other processes received.
func Register[Command, Result any](c *client.Client, decider Decider[Command, Result], options Options) (*Handle[Command, Result], error) {
	switch {
	case decider.Name == "" || max(len(decider.Name), len(decider.Version)) > dcb.MaxNameBytes:
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "Decider.Name has %d bytes and Version has %d; expected 1 to %d and 0 to %[3]d",
			len(decider.Name), len(decider.Version), dcb.MaxNameBytes)
	case decider.Query == nil || decider.Decide == nil:
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "decider %q must have both Query and Decide", decider.Name)
	case min(options.CacheItemCount, options.OwnerCount) < 0:
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "Options.CacheItemCount is %d and OwnerCount is %d; expected 0 or more",
			options.CacheItemCount, options.OwnerCount)
	}
	e := newEngine(c, eraseDecider(decider), options)
	go e.runPasses()
	return &Handle[Command, Result]{e, newCloner[Command]()}, nil
}

// Decide runs command until it commits or is refused. An error of the decider
// is returned unchanged and, like a refusal, follows from committed events. A
// command whose ctx ends first may still commit. The command is copied.
func (h *Handle[Command, Result]) Decide(ctx context.Context, command Command) (Outcome[Result], error) {
	return h.DecideWithKey(ctx, "", command)
}

// DecideWithKey is Decide with an idempotency key. If the key has committed, the
// outcome has Committed set, and the positions and result of that run, also after
// a deploy. If that run had another command and other events, the error then has
// dcb.CodeIdempotencyKeyReused. After a refusal, no earlier call with the key can commit.
func (h *Handle[Command, Result]) DecideWithKey(ctx context.Context, key string, command Command) (Outcome[Result], error) {
	var outcome Outcome[Result]
	done := make(chan error, 1)
	h.DecideAsync(ctx, key, command, func(final Outcome[Result], err error) {
		outcome = final
		done <- err
	})
	select {
	case err := <-done:
		return outcome, err
	case <-ctx.Done():
		return Outcome[Result]{}, ctx.Err()
	}
}

// DecideAsync is DecideWithKey without waiting; an empty key is generated.
// done runs exactly once and must not block. It runs within the call if Query
// fails or the handle is closed or overloaded, and soon after the end of ctx.
func (h *Handle[Command, Result]) DecideAsync(ctx context.Context, key string, command Command, done func(Outcome[Result], error)) {
	d := &decision{ctx: ctx, caller: outcomeCallback[Result](done), command: h.cloneCommand(command), key: key, keyMayBeUsed: key != ""}
	if key != "" {
		d.commandHash = hashCommand(h.engine.rules.name, command)
	}
	h.engine.submitDecision(d)
}

type outcomeCallback[Result any] func(Outcome[Result], error)

func (done outcomeCallback[Result]) receiveAnswer(a answer, err error) {
	outcome := Outcome[Result]{Result: castValue[Result](a.result), DecidedAt: a.decidedAt, ExecutionCount: a.executionCount}
	if a.eventCount > 0 {
		outcome.Committed, outcome.FirstPosition, outcome.LastPosition = true, a.decidedAt+1, a.decidedAt+uint64(a.eventCount)
	}
	done(outcome, err)
}

// Close fails the unanswered commands with ErrClosed and hands the tags that
// this process owns to the others. It does not close the client, and must not
// be called from a decider or a DecideAsync callback.
func (h *Handle[Command, Result]) Close() {
	h.engine.cancel()
	<-h.engine.stopped
}

// rules is a Decider without type parameters, whose functions return panics as errors.
type rules struct {
	name, version             string
	query                     func(command any) ([]Item, error)
	decide                    func(command any, states []State) ([]dcb.Event, any, error)
	codeHash                  uint64
	decodeStoredResult        func(data []byte) (any, error)
	commandCodec, resultCodec Codec[any]
}

func eraseDecider[Command, Result any](decider Decider[Command, Result]) rules {
	cloneResult := newCloner[Result]()
	return rules{
		name: decider.Name, version: decider.Version, codeHash: hashDecider(&decider),
		commandCodec:       eraseCodec(decider.CommandCodec, Codec[Command]{encodeJSON[Command], decodeJSON[Command]}),
		resultCodec:        eraseCodec(decider.ResultCodec, Codec[Result]{encodeResultJSON[Result], decodeJSON[Result]}),
		decodeStoredResult: eraseCodec(decider.ResultCodec, Codec[Result]{Decode: decodeStoredJSON[Result]}).Decode,
		query: func(command any) (items []Item, err error) {
			defer recoverPanic(&err)
			items = decider.Query(castValue[Command](command))
			return items, validateItems(items)
		},
		decide: func(command any, states []State) (_ []dcb.Event, _ any, err error) {
			defer recoverPanic(&err)
			events, result, err := decider.Decide(castValue[Command](command), states)
			return cloneEvents(events), cloneResult(result), err
		},
	}
}

// validateItems checks what the engine relies on. The store validates tags and types.
func validateItems(items []Item) error {
	if len(items) == 0 || len(items) > dcb.MaxQueryItems {
		return dcb.Errorf(dcb.CodeInvalidArgument, "Decider.Query returned %d items; expected 1 to %d", len(items), dcb.MaxQueryItems)
	}
	for i, item := range items {
		if item.fold == nil {
			return dcb.Errorf(dcb.CodeInvalidArgument, "item %d of Decider.Query was not made by Fold.Select", i)
		}
	}
	return nil
}
