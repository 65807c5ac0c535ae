package decide

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/internal/await"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
	core "github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/driver"
	"github.com/wildgate/tagstore/internal/decide/router"
	"github.com/wildgate/tagstore/internal/decide/totals"
	"github.com/wildgate/tagstore/internal/runtime/prefetch"
)

const (
	defaultCacheItemCount = 1 << 17
	// keyPrefixLength base32 characters give generated keys 80 random bits.
	keyPrefixLength = 16
)

// ErrClosed is returned for commands after Handle.Close, and for those that
// it could not answer in time, which may have committed.
var ErrClosed = driver.ErrClosed

// ErrResultUnavailable is wrapped by the error for a repeated key whose original
// result was not stored or cannot be decoded. The outcome has Committed set, and the original positions.
var ErrResultUnavailable = errors.New("the original result is unavailable")

// Handle runs the commands of one registered decider. It is safe for concurrent use.
type Handle[Command, Result any] struct {
	host
	commands   typedCoder[Command]
	unregister func()
	keyPrefix  string
	// freeCalls has blocking direct calls that have ended.
	freeCalls prefetch.Pool[call[Command, Result]]
	keyCount  atomic.Uint64
}

// Register starts decider on c. With Options.TrustsPeers, the process may also
// run commands that other processes received, until Close.
func Register[Command, Result any](c *client.Client, decider Decider[Command, Result], options Options) (*Handle[Command, Result], error) {
	r, err := eraseDecider(decider, options, newCounters(options.Logger, decider.Name))
	if err != nil {
		return nil, err
	}
	r.codeHash = hashDecider(&decider)
	if observeConflict := options.OnConflict; observeConflict != nil {
		options.OnConflict = func(command any, condition *dcb.AppendCondition, position uint64) {
			observeConflict(*command.(*Command), condition, position)
		}
	}
	unregister := func() {}
	if options.TrustsPeers {
		unregister = recordRegistration(c, r, options.Logger, listClosures(&decider))
	}
	h := newHandle(c, &decider, r, options)
	h.driver, h.unregister = startDriver(c, r, options), unregister
	return h, nil
}

// newHandle returns a handle without a driver, which runs every command on the caller's goroutine.
func newHandle[Command, Result any](c *client.Client, decider *Decider[Command, Result], r *rules, options Options) *Handle[Command, Result] {
	itemCount := cmp.Or(options.CacheItemCount, defaultCacheItemCount)
	return &Handle[Command, Result]{
		host: host{
			client: c, rules: r, estimates: totals.NewEstimates(itemCount), onConflict: options.OnConflict,
			foldCache: newFoldCache(c, r.counters, itemCount, cmp.Or(options.CacheEventBytes, defaultCacheEventBytes)),
		},
		commands: compileTypedCoder[Command](decider.CopiesPointers), keyPrefix: rand.Text()[:keyPrefixLength],
	}
}

// RunCommand is Handle.DecideWithKey without a registration, for a handler that lives for one request. An empty key is generated.
// It keeps nothing between calls: it estimates each total as 0, and reads each fold. A command on totals that the estimates
// let commit takes one request. Without an executor, repeated conflicts of a fold end in dcb.CodeOverloaded.
func RunCommand[Command, Result any](ctx context.Context, c *client.Client, decider Decider[Command, Result], key string, command Command) (Outcome[Result], error) {
	r, err := eraseDecider(decider, Options{}, findUnregisteredCounters(decider.Name))
	if err != nil {
		return Outcome[Result]{}, err
	}
	return newHandle(c, &decider, r, Options{}).DecideWithKey(ctx, key, command)
}

func startDriver(c *client.Client, r *rules, options Options) *driver.Driver {
	return driver.Start(driver.Config{
		Client: c, Name: r.name, Version: r.version, CodeHash: r.codeHash, TrustsPeers: options.TrustsPeers,
		Executor: core.Config{
			CodeHash: r.hashIdentity(), StateCodec: r, CacheItemCount: cmp.Or(options.CacheItemCount, defaultCacheItemCount),
			DisableChains: options.DisableChains, DisableLocks: options.DisableTurns, DisableHandoffs: options.DisableHandoffs,
			OnConflict: options.OnConflict, OnExcess: r.counters.excess.recordUse, Probe: r.counters.recordProbe,
		},
		Router: router.Config{
			OwnerCount: options.OwnerCount, DisableForwarding: options.DisableForwarding,
			EncodeCommand: r.commandCodec.Encode, EncodeResult: r.replyCodec.Encode, HasReplyFormat: true,
			OnDecline: r.counters.commands.recordUse,
		},
		Decoder:       router.Decoder{DecodeCommand: r.decodeCommand, DecodeResult: r.replyCodec.Decode},
		Evaluate:      r.evaluateBatch,
		DeliverAnswer: r.deliverAnswer,
		FindException: findPanic,
	})
}

// Decide runs command until it commits or is refused. An error of the decider
// is returned unchanged and, like a refusal, follows from committed events. A
// command whose ctx ends first may still commit. The call copies command, so the caller may reuse its memory.
func (h *Handle[Command, Result]) Decide(ctx context.Context, command Command) (Outcome[Result], error) {
	return h.DecideWithKey(ctx, "", command)
}

// DecideWithKey is Decide with an idempotency key. If the key has committed, the
// outcome has Committed set, and the positions and result of that run, also after
// a deploy. If that run had another command and other events, the error then has
// dcb.CodeIdempotencyKeyReused. After a refusal, no earlier call with the key can commit.
func (h *Handle[Command, Result]) DecideWithKey(ctx context.Context, key string, command Command) (Outcome[Result], error) {
	admittedAt, err := h.checkAdmission()
	if err != nil {
		return Outcome[Result]{}, err
	}
	c := h.freeCalls.Get()
	c.Context, c.value = ctx, command
	isDirect, err := h.prepareCall(c, key, admittedAt)
	answer := &c.command.Answer
	switch {
	case err != nil:
	case isDirect:
		var isShared bool
		if answer, isShared = h.runDirectCall(ctx, &c.command); !isShared {
			defer h.freeCalls.Put(c)
		}
		h.endDirectCall(&c.command, answer)
	default:
		c.answered = await.NewSignal()
		if err = h.driver.Submit(&c.command); err == nil {
			if err = c.answered.Wait(ctx); err == nil {
				c.answered.Recycle()
			}
		}
	}
	if err != nil {
		return Outcome[Result]{}, err
	}
	return convertAnswer[Result](answer)
}

// DecideAsync is DecideWithKey without waiting; an empty key is generated.
// done runs exactly once and must not block. It runs within the call if there is no key and command is
// no value or Query fails, or if the handle is closed or overloaded, and soon after the end of ctx.
func (h *Handle[Command, Result]) DecideAsync(ctx context.Context, key string, command Command, done func(Outcome[Result], error)) {
	admittedAt, err := h.checkAdmission()
	if err != nil {
		done(Outcome[Result]{}, err)
		return
	}
	c := &call[Command, Result]{Context: ctx, value: command, done: done}
	isDirect, err := h.prepareCall(c, key, admittedAt)
	if err == nil && isDirect {
		go func() {
			answer, _ := h.runDirectCall(ctx, &c.command)
			// Close waits for done.
			defer h.endDirectCall(&c.command, answer)
			c.receiveAnswer(answer)
		}()
	} else if err == nil {
		err = h.driver.Submit(&c.command)
	}
	if err != nil {
		done(Outcome[Result]{}, err)
	}
}

// prepareCall marks the start of the call, replaces its value with a copy, and computes its query. If the call is direct, runDirectCall must follow.
func (h *Handle[Command, Result]) prepareCall(c *call[Command, Result], key string, admittedAt time.Duration) (isDirect bool, err error) {
	c.command = core.Command{Value: &c.value, Call: c, Key: key, KeyMayBeUsed: key != "", Hash: core.HasResultBit, AdmittedAt: admittedAt}
	token := h.getFenceToken()
	if key != "" {
		h.beginCall(&c.command, token, admittedAt)
		c.command.Hash = hashCommand(h.rules.name, &c.value)
	} else {
		var buffer [2 * keyPrefixLength]byte
		name := strconv.AppendUint(append(buffer[:0], h.keyPrefix...), h.keyCount.Add(1), 36)
		c.command.Key = resend.GenerateKey(string(name), h.client.ClusterID(), token.Position)
	}
	// An earlier deploy may have committed a command that is no value, so that error also follows a lookup of the key.
	if c.value, err = h.commands.cloneValue(c.value); err == nil {
		c.command.Items, err = h.rules.query(c.command.Value)
	}
	if c.command.QueryError = err; err != nil && key == "" {
		if h.driver != nil {
			h.driver.RecordFailure(&c.command, err)
		}
		return false, err
	}
	if isDirect = h.driver == nil || slices.ContainsFunc(c.command.Items, isTotal); isDirect && key == "" {
		h.beginCall(&c.command, token, admittedAt)
		c.command.MarkKeyAsNew()
	}
	if !isDirect {
		c.command.Span = h.client.GetRecordingSpan(c.Context)
	} else if h.driver != nil {
		return true, h.driver.AdmitCall(&c.command)
	}
	return isDirect, nil
}

// call is the core.Call of a command of this process. It has either answered or done.
type call[Command, Result any] struct {
	context.Context
	command core.Command
	// value is the target of command.Value.
	value    Command
	answered await.Signal
	done     func(Outcome[Result], error)
}

// answerReceiver is a call without its type parameter.
type answerReceiver interface{ receiveAnswer(answer *core.Answer) }

func (c *call[Command, Result]) receiveAnswer(answer *core.Answer) {
	if c.answered != nil {
		c.answered.Send()
	} else {
		c.done(convertAnswer[Result](answer))
	}
}

func convertAnswer[Result any](answer *core.Answer) (Outcome[Result], error) {
	outcome := Outcome[Result]{Result: castValue[Result](answer.Result), DecidedAt: answer.DecidedAt, ExecutionCount: answer.ExecutionCount}
	if answer.EventCount > 0 {
		outcome.Committed, outcome.FirstPosition, outcome.LastPosition = true, answer.DecidedAt+1, answer.DecidedAt+uint64(answer.EventCount)
	}
	return outcome, answer.Err
}

// Close hands the tags that this process owns to the others, and waits up to 2 s for the
// unanswered commands. It fails the rest with ErrClosed. It does not close the
// client, and must not be called from a decider or a DecideAsync callback.
func (h *Handle[Command, Result]) Close() {
	h.driver.Close()
	h.unregister()
}
