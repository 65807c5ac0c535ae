package worker

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/driver"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
	"github.com/wildgate/tagstore/internal/server/tracing"
)

// errorMarker starts a result that is an error message. No JSON value starts with it.
const errorMarker = '!'

// suspectRetryDelay keeps clients from resending a command that may have crashed two workers.
const suspectRetryDelay = time.Minute

// command is the decide.Command.Value of a worker's decider.
type command struct {
	*jsonapi.Command
	// line is the encoded Command.
	line []byte
}

// result is the decide.Answer.Result of a worker's decider: JSON, nothing, or an error message.
type result []byte

func encodeCommand(value any) ([]byte, error) { return value.(*command).line, nil }
func encodeResult(value any) ([]byte, error)  { return value.(result), nil }
func decodeResult(data []byte) (any, error)   { return result(data), nil }

func newDeciderError(message string) error {
	return dcb.Errorf(jsonapi.CodeDeciderFailed, "%.1000s", message)
}

// call is a command of an HTTP request, whose context ends it.
type call struct {
	context.Context
	command decide.Command
	index   uint64
	// hasTokenOfSend is set if the worker gives each send its latest fence token, so that a resend passes the fence.
	hasTokenOfSend bool
	// answered has capacity for all calls of the request.
	answered chan<- *call
}

func (s *session) convertItems(selected []jsonapi.FoldItem) ([]decide.Item, error) {
	if len(selected) == 0 {
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "the command has no items; expected at least one")
	}
	items, query := make([]decide.Item, len(selected)), dcb.Query{Items: make([]dcb.QueryItem, len(selected))}
	for i, item := range selected {
		fold := s.folds[item.Fold]
		if fold == nil {
			return nil, dcb.Errorf(dcb.CodeInvalidArgument, "items[%d].fold is %.60q, which the worker has not registered", i, item.Fold)
		}
		items[i], query.Items[i] = decide.NewItem(fold, item.Tags), dcb.QueryItem{Types: fold.Types, Tags: item.Tags}
	}
	return items, (&dcb.ReadRequest{Query: query}).Validate()
}

func (s *session) decodeForwardedCommand(line []byte) (any, []decide.Item, error) {
	line = bytes.Clone(line)
	decoded, err := jsonapi.DecodeCommand(line)
	if err != nil {
		return nil, nil, err
	}
	items, err := s.convertItems(decoded.Items)
	return &command{decoded, line}, items, err
}

// submitCall starts c, whose command is decoded from line.
func (s *session) submitCall(c *call, decoded *jsonapi.Command, line []byte, token dcb.FenceToken) error {
	err := (&dcb.KeyRequest{IdempotencyKey: decoded.IdempotencyKey}).Validate()
	if err != nil {
		return err
	}
	run := &c.command
	if run.QueryError == nil {
		run.Items, run.QueryError = s.convertItems(decoded.Items)
	}
	run.Value, run.Call, run.FenceToken = &command{decoded, line}, c, cmp.Or(decoded.FenceToken, token)
	if run.CallID == 0 {
		run.CallScope, run.CallID = decoded.CallScope, decoded.CallID
	}
	run.Key, run.Hash = decoded.IdempotencyKey, decoded.Hash(s.registration.Decider)|decide.HasResultBit
	run.KeyMayBeUsed, run.MayHaveCommitted = !decoded.IsNewKey || decoded.IsResend || !s.driver.IsGeneratedKey(run.Key), decoded.IsResend
	if err = s.driver.Submit(&c.command); errors.Is(err, driver.ErrClosed) {
		return errWorkerClosed
	}
	return err
}

func (s *session) deliverAnswer(answered *decide.Command) {
	if answered.Answer.Verdict == decide.TokenOutdated {
		select {
		case s.messages <- nil:
		default:
		}
	}
	c := answered.Call.(*call)
	c.answered <- c
}

// handleCommands runs the commands of the worker's own process, and streams each answer as soon as it exists.
func (h *Host) handleCommands(s *session, writer http.ResponseWriter, request *http.Request) error {
	var token dcb.FenceToken
	err := token.UnmarshalText([]byte(request.URL.Query().Get("fenceToken")))
	if err != nil {
		return err
	}
	lines, err := api.ReadBatch(writer, request)
	if err != nil {
		return err
	}
	var buffer []byte
	answered, unansweredCount := make(chan *call, len(lines)), 0
	for index, line := range lines {
		traceParent, line := jsonapi.CutTraceParent(line)
		decoded, err := jsonapi.DecodeCommand(line)
		if err == nil {
			err = h.server.CheckFenceToken(request.Context(), cmp.Or(decoded.FenceToken, token))
		}
		if err == nil {
			c := &call{Context: request.Context(), index: uint64(index), hasTokenOfSend: decoded.FenceToken.IsZero(), answered: answered}
			c.command.Span = tracing.GetRemoteSpan(traceParent)
			err = s.submitCall(c, decoded, line, token)
		}
		if unansweredCount++; err != nil {
			buffer, unansweredCount = jsonapi.AppendAnswer(buffer, uint64(index), nil, err), unansweredCount-1
		}
	}
	for heartbeats := time.Tick(heartbeatInterval); len(buffer) > 0 || unansweredCount > 0; {
		if len(buffer) > 0 && (len(answered) == 0 || len(buffer) >= api.MaxUnwrittenBytes) {
			if api.WriteLines(writer, buffer) != nil {
				break
			}
			buffer = buffer[:0]
			continue
		}
		select {
		case c := <-answered:
			outcome, err := convertAnswer(&c.command)
			buffer, unansweredCount = jsonapi.AppendAnswer(buffer, c.index, outcome, err), unansweredCount-1
		case <-heartbeats:
			buffer = append(buffer, '\n')
		case <-request.Context().Done():
			return nil
		}
	}
	return nil
}

// handleCommand runs the command of a client that does not know the decider's query.
func (s *session) handleCommand(writer http.ResponseWriter, request *http.Request, body []byte) error {
	decoded, err := jsonapi.DecodeClientCommand(body)
	if err != nil {
		return err
	}
	answered := make(chan *call, 1)
	c := &call{Context: request.Context(), answered: answered}
	c.command.Span = tracing.GetRemoteSpan(request.Header.Get("Traceparent"))
	if decoded.IdempotencyKey == "" {
		decoded.IdempotencyKey, decoded.IsNewKey = s.driver.GenerateKey(rand.Text()), true
	} else {
		s.driver.BeginCall(&c.command)
	}
	if decoded.Items, err = s.resolveItems(request.Context(), decoded.Value); dcb.GetCode(err) == jsonapi.CodeDeciderFailed {
		c.command.QueryError = err
	} else if err != nil {
		return err
	}
	line, err := jsonapi.Encode(decoded)
	if err == nil {
		err = s.submitCall(c, decoded, line, c.command.FenceToken)
	}
	if errors.Is(err, errWorkerClosed) && !decoded.IsNewKey {
		// Another worker would begin a new call, which no refusal of the key since BeginCall stops.
		return dcb.Errorf(dcb.CodeUnavailable, "the worker closed during the query of the command")
	}
	if err != nil {
		return err
	}
	// The driver answers every command, also soon after the end of its call.
	outcome, err := convertAnswer(&(<-answered).command)
	if err == nil {
		api.WriteJSON(writer, outcome)
	}
	return err
}

func convertAnswer(answered *decide.Command) (*jsonapi.Outcome, error) {
	answer := &answered.Answer
	outcome := &jsonapi.Outcome{DecidedAt: answer.DecidedAt, ExecutionCount: answer.ExecutionCount}
	if answer.EventCount > 0 {
		outcome.Commit = &dcb.AppendResult{
			FirstPosition: answer.DecidedAt + 1, LastPosition: answer.DecidedAt + uint64(answer.EventCount), Duplicate: answer.Verdict == decide.Repeated,
		}
	}
	encoded, _ := answer.Result.(result)
	// Every commit of a worker stores a result, even an empty one. Without a query, no events were compared either.
	isForeignCommit := answer.Verdict == decide.Repeated && answer.EncodedResult == nil && answered.QueryError != nil
	switch {
	case answer.Verdict == decide.KeyReused || isForeignCommit:
		failure := dcb.NewKeyReusedError(answered.Key, outcome.Commit.FirstPosition, outcome.Commit.LastPosition)
		failure.Receipt = &dcb.Receipt{Result: answer.EncodedResult}
		return nil, failure
	case answer.Verdict == decide.Repeated:
		encoded = answer.EncodedResult
	case answer.Verdict == decide.TokenOutdated && !answered.Call.(*call).hasTokenOfSend:
		return nil, answer.Err
	case answer.Verdict == decide.TokenOutdated && answered.MayHaveCommitted:
		return nil, dcb.Errorf(dcb.CodeOutcomeUnknown, "the fence token is outdated, and an earlier run may have committed")
	case answer.Verdict == decide.TokenOutdated:
		return nil, dcb.Errorf(dcb.CodeUnavailable, "the fence token is outdated")
	case dcb.GetCode(answer.Err) == dcb.CodeOutcomeUnknown && answered.LostOwnerIDs[1] != 0:
		return nil, &dcb.Error{Code: dcb.CodeOutcomeUnknown, Message: dcb.ConvertError(answer.Err).Message, RetryAfter: suspectRetryDelay}
	case answer.Err != nil:
		// Any other error is that of a driver or a call that has ended, at any stage of the command.
		if failure, isFinal := answer.Err.(*dcb.Error); isFinal { //nolint:errorlint // A wrapper adds such a cause.
			return nil, failure
		}
		return nil, dcb.Errorf(dcb.CodeOutcomeUnknown, "the command with idempotency key %q may commit: %v", answered.Key, answer.Err)
	default:
		if exception := findException(answer); exception != nil {
			return nil, exception
		}
	}
	outcome.Receipt = jsonapi.FromReceipt(dcb.Receipt{Result: encoded})
	return outcome, nil
}

func findException(answer *decide.Answer) error {
	if encoded, _ := answer.Result.(result); len(encoded) > 0 && encoded[0] == errorMarker {
		return newDeciderError(string(encoded[1:]))
	}
	if dcb.GetCode(answer.Err) == jsonapi.CodeDeciderFailed {
		return answer.Err
	}
	return nil
}
