package jsonapi

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wildgate/tagstore/dcb"
)

// This file holds the messages of the worker protocol; see docs/openapi.yaml.

// CodeDeciderFailed is the code of an error in a worker's code. The command has not committed.
const CodeDeciderFailed = dcb.CodeDeciderFailed

// maxFoldCount bounds the folds of a decider.
const maxFoldCount = 256

// Registration is the body of POST /v1/workers.
type Registration struct {
	Decider string `json:"decider"`
	Version string `json:"version"`
	// CodeID is equal only for workers with the same code. An empty one equals no other.
	CodeID string `json:"codeId"`
	Folds  map[string]struct {
		Types []string `json:"types"`
	} `json:"folds"`
	// ResidentPrefix, unless it is empty, starts the names of the states that stay in the worker.
	ResidentPrefix string `json:"residentPrefix,omitzero"`
	// TrustsPeers lets workers with equal registrations run each other's commands and use each other's states.
	TrustsPeers bool `json:"trustsPeers,omitzero"`
	// AcceptsRepeatedSlots is set if the worker folds events once into a slot that a step names several times. Otherwise such a step fails.
	AcceptsRepeatedSlots bool `json:"acceptsRepeatedSlots,omitzero"`
}

// DecodeRegistration parses and validates a Registration.
func DecodeRegistration(document []byte) (*Registration, error) {
	r := new(Registration)
	if err := Decode(document, r); err != nil {
		return nil, err
	}
	if r.Decider == "" || max(len(r.Decider), len(r.Version), len(r.CodeID)) > dcb.MaxNameBytes {
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "decider, version and codeId have %d, %d and %d bytes; expected at most %d, and a decider",
			len(r.Decider), len(r.Version), len(r.CodeID), dcb.MaxNameBytes)
	}
	if len(r.Folds) == 0 || len(r.Folds) > maxFoldCount {
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "folds has %d entries; expected 1 to %d", len(r.Folds), maxFoldCount)
	}
	for name, fold := range r.Folds {
		// The rules for a tag also suit the name.
		query := dcb.Query{Items: []dcb.QueryItem{{Types: fold.Types, Tags: []string{name}}}}
		if err := (&dcb.ReadRequest{Query: query}).Validate(); err != nil {
			return nil, dcb.Errorf(dcb.CodeInvalidArgument, "fold %.60q has an invalid name or type: %s", name, dcb.ConvertError(err).Message)
		}
	}
	return r, nil
}

// FoldItem selects the events of a registered fold that have all of Tags.
type FoldItem struct {
	Fold string   `json:"fold"`
	Tags []string `json:"tags"`
}

// Command is a line of POST /v1/workers/{id}/commands.
type Command struct {
	Value          jsontext.Value `json:"command"`
	IdempotencyKey string         `json:"idempotencyKey"`
	Items          []FoldItem     `json:"items"`
	// Attachment is opaque. The worker that runs the command receives it.
	Attachment string `json:"attachment,omitzero"`
	// IsNewKey is set for a key that was generated for this call. IsResend is set if an earlier send may commit.
	IsNewKey bool `json:"isNewKey,omitzero"`
	IsResend bool `json:"isResend,omitzero"`
	// FenceToken, if not zero, dates from the start of the call and replaces that of the request.
	FenceToken dcb.FenceToken `json:"fenceToken,omitzero"`
	CallID     uint32         `json:"callId,omitzero"`
	CallScope  uint64         `json:"callScope,omitzero,string"`
}

// DecodeCommand parses a Command. The caller validates its key and items.
func DecodeCommand(line []byte) (*Command, error) {
	command := new(Command)
	if err := Decode(line, command); err != nil {
		return nil, err
	}
	return command, command.compactValue()
}

// DecodeClientCommand parses the body of POST /v1/deciders/{name}.
func DecodeClientCommand(document []byte) (*Command, error) {
	var body struct {
		Value          jsontext.Value `json:"command"`
		IdempotencyKey *string        `json:"idempotencyKey"`
	}
	if err := Decode(document, &body); err != nil {
		return nil, err
	}
	key, err := convertOptionalKey(body.IdempotencyKey)
	if err != nil {
		return nil, err
	}
	command := &Command{Value: body.Value, IdempotencyKey: key}
	return command, command.compactValue()
}

// compactValue makes the value fit into a line.
func (c *Command) compactValue() error {
	if c.Value == nil {
		return dcb.Errorf(dcb.CodeInvalidArgument, "command is missing")
	}
	return c.Value.Compact()
}

// Hash identifies the command in a receipt, so it must not change. It ignores the order of fields.
func (c *Command) Hash(decider string) uint64 {
	ordered := c.Value.Clone()
	_ = ordered.Compact(jsontext.ReorderRawObjects(true)) // Decode has validated it.
	return xxhash.Sum64(ordered) + 31*xxhash.Sum64String(decider)
}

// Outcome is the answer to a command. Commit is nil for a refusal.
type Outcome struct {
	Receipt
	Commit         *dcb.AppendResult `json:"commit,omitzero"`
	DecidedAt      uint64            `json:"decidedAt"`
	ExecutionCount int               `json:"executionCount"`
}

// StepReply is a line of a worker's reply to a task.
type StepReply struct {
	// Append has the events, limits and result of a run. Its tags are sorted and distinct.
	Append dcb.AppendRequest
	States []*string
	Items  []FoldItem
	// Error is the message of a step that failed in the worker, and Err the reason why the line is invalid.
	Error *string
	Err   error
	// IsMismatch is set with Error if the worker computes other items for the command.
	IsMismatch bool
	// Lost tells for each slot of the step whether the worker lacks its resident state.
	Lost []bool
}

// DecodeStepReply parses and validates a StepReply.
func DecodeStepReply(line []byte) (reply StepReply) {
	var body struct {
		Events     []Event        `json:"events"`
		Limits     []dcb.Limit    `json:"limits"`
		Result     jsontext.Value `json:"result"`
		States     []*string      `json:"states"`
		Items      []FoldItem     `json:"items"`
		Error      *string        `json:"error"`
		IsMismatch bool           `json:"isMismatch"`
		Lost       []bool         `json:"lost"`
	}
	if err := Decode(line, &body); err != nil {
		return StepReply{Err: err}
	}
	reply = StepReply{States: body.States, Items: body.Items, Error: body.Error, IsMismatch: body.IsMismatch, Lost: body.Lost}
	request := &reply.Append
	request.Limits = body.Limits
	request.Receipt, _ = (&Receipt{Result: body.Result}).ToReceipt() // Decode has validated it.
	if size := len(request.Receipt.Result); size > dcb.MaxResultBytes {
		return StepReply{Err: fmt.Errorf("the result has %d bytes; the maximum is %d", size, dcb.MaxResultBytes)}
	}
	if request.Events, reply.Err = convertEvents(body.Events); reply.Err == nil && len(request.Events) > 0 {
		reply.Err = request.Validate()
	}
	for i := range request.Events {
		slices.Sort(request.Events[i].Tags)
		request.Events[i].Tags = slices.Compact(request.Events[i].Tags)
	}
	return reply
}

// AppendSlot appends a slot of a task. The initial state is empty, and is left out.
func AppendSlot(buffer []byte, fold string, tags []string, state string) []byte {
	buffer = appendTags(appendString(append(buffer, `{"fold":`...), fold), tags)
	if state != "" {
		buffer = appendString(append(buffer, `,"state":`...), state)
	}
	return append(buffer, '}')
}

// AppendFoldedEvent appends an event of a step, which always has a quantity.
func AppendFoldedEvent(buffer []byte, event *dcb.Event) []byte {
	buffer = AppendEventFields(append(buffer, '{'), event)
	if event.Quantity == nil {
		buffer = append(buffer, `,"quantity":1`...)
	}
	return append(buffer, '}')
}

// AppendFields appends the fields that c has in a step.
func (c *Command) AppendFields(buffer []byte) []byte {
	buffer = append(append(buffer, `"command":`...), c.Value...)
	if c.Attachment != "" {
		buffer = appendString(append(buffer, `,"attachment":`...), c.Attachment)
	}
	return buffer
}

// AppendSeparator appends the comma before an array's next element, unless that is the first.
func AppendSeparator(buffer []byte) []byte {
	if len(buffer) == 0 || buffer[len(buffer)-1] == '[' {
		return buffer
	}
	return append(buffer, ',')
}
