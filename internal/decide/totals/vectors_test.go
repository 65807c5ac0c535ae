package totals

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
)

// clients/vectors/README.md defines these types.

type vector struct {
	Name      string
	Items     []dcb.QueryItem
	HasFold   bool
	Limits    []vectorLimit
	Estimates []struct {
		Item int
		dcb.Total
	}
	Rule  ruleNode
	Steps []vectorStep
}

type vectorLimit struct {
	Item                     int
	MinQuantity, MaxQuantity *int64
	MinCount, MaxCount       *uint64
	FencesKey                bool
}

type ruleNode struct {
	If *struct {
		Item                                         int
		Exceeds, IsBelow, CountExceeds, CountIsBelow *int64
	}
	Then, Else    *ruleNode
	Result, Error string
	Events        []dcb.Event
	Panic         bool
}

type vectorStep struct {
	Call, Wake string
	Start      *struct{ Key string }
	Reply      vectorReply
	AgeMs      int64
	Expect     vectorOutput
}

type vectorReply struct {
	dcb.AppendResult
	dcb.CountResult
	Committed           bool
	Result, CommandHash string
	Error               *struct {
		dcb.Error
		FenceAgeMs int64
	}
}

type vectorOutput struct {
	Append, Check *vectorRequest
	Count         *struct{ Before uint64 }
	Replay, Wait  bool
	Answer        *vectorAnswer
}

type vectorRequest struct {
	Limits     []vectorLimit
	FoldAfter  *uint64
	HasKey     bool
	FenceToken dcb.FenceToken
}

type vectorAnswer struct {
	Result, Error string
	Committed     bool
	DecidedAt     uint64
}

const commandHash, callScope, callID = 0x1100000001, 3, 4

var errRule, startToken = errors.New("rule"), dcb.NewFenceToken(5)

func (n *ruleNode) findEnd(totals []Total) *ruleNode {
	if n.If == nil {
		return n
	}
	total := &totals[n.If.Item]
	if n.If.Exceeds != nil && total.Exceeds(*n.If.Exceeds) || n.If.IsBelow != nil && total.IsBelow(*n.If.IsBelow) ||
		n.If.CountExceeds != nil && total.CountExceeds(*n.If.CountExceeds) || n.If.CountIsBelow != nil && total.CountIsBelow(*n.If.CountIsBelow) {
		return n.Then.findEnd(totals)
	}
	return n.Else.findEnd(totals)
}

func newItemTotal(item dcb.QueryItem) Total {
	return NewTotal(core.NewItem(&core.Fold{Types: item.Types, CodeHash: core.NewItem(nil, item.Types).Key}, item.Tags))
}

// vectorCall is the host of one Call.
type vectorCall struct {
	Call
	t      *testing.T
	vector *vector
	step   Step
	end    *ruleNode
}

func startVectorCall(t *testing.T, v *vector, estimates *Estimates, key string) *vectorCall {
	command := &core.Command{Call: context.Background(), Key: cmp.Or(key, "generated"), KeyMayBeUsed: key != "", Hash: commandHash}
	if command.BeginCall(startToken, callScope, callID, 0); key == "" {
		command.MarkKeyAsNew()
	}
	c := &vectorCall{Call: Call{Command: command, Estimates: estimates}, t: t, vector: v}
	for _, item := range v.Items {
		c.Totals = append(c.Totals, newItemTotal(item))
	}
	c.step = c.Start()
	return c
}

func (c *vectorCall) runRule() {
	c.BeginRun()
	c.end = c.vector.Rule.findEnd(c.Totals)
	run := core.Run{Events: c.end.Events, Result: c.end.Result, EncodedResult: []byte(c.end.Result)}
	if c.end.Panic {
		run.Err = dcb.Errorf(dcb.CodeDeciderFailed, "the rule panicked")
	} else if c.end.Error != "" {
		run.Err = errRule
	}
	for _, limit := range c.vector.Limits {
		run.Limits = append(run.Limits, dcb.Limit{Item: c.vector.Items[limit.Item], MaxCount: limit.MaxCount})
	}
	var condition *dcb.AppendCondition
	if c.vector.HasFold {
		condition = &dcb.AppendCondition{After: c.ConflictPosition}
	}
	c.step = c.CompleteRun(&run, condition)
}

func (c *vectorCall) applyInput(input *vectorStep) {
	reply := &input.Reply
	var err error
	if reply.Error != nil {
		reply.Error.FenceAge, err = time.Duration(reply.Error.FenceAgeMs)*time.Millisecond, &reply.Error.Error
	}
	switch c.step {
	case StepAppend:
		c.step = c.CompleteAppend(reply.AppendResult, err, time.Duration(input.AgeMs)*time.Millisecond)
	case StepCheck:
		receipt := dcb.Receipt{Result: []byte(reply.Result), CommandHash: map[string]uint64{"same": commandHash, "other": commandHash<<8 | 1}[reply.CommandHash]}
		status := dcb.KeyStatus{Committed: reply.Committed, FirstPosition: reply.FirstPosition, LastPosition: reply.LastPosition, Receipt: receipt}
		c.step = c.CompleteCheck(dcb.CheckResult{Position: reply.Position, Key: status}, err)
	case StepCount:
		c.step = c.CompleteCount(reply.CountResult, err)
	default:
		require.Equal(c.t, StepWait, c.step)
		wake := "timeout"
		select {
		case <-c.Ready:
			wake = "ready"
		default:
		}
		require.Equal(c.t, input.Wake, wake)
		c.step = c.CompleteWait(wake == "timeout")
	}
}

func (c *vectorCall) convertRequest(limits []dcb.Limit, condition *dcb.AppendCondition) *vectorRequest {
	request := &vectorRequest{Limits: []vectorLimit{}}
	for _, limit := range limits {
		index := slices.IndexFunc(c.vector.Items, func(item dcb.QueryItem) bool {
			return slices.Equal(item.Tags, limit.Item.Tags) && slices.Equal(item.Types, limit.Item.Types)
		})
		request.Limits = append(request.Limits, vectorLimit{index, limit.MinQuantity, limit.MaxQuantity, limit.MinCount, limit.MaxCount, limit.FencesKey})
	}
	if condition != nil {
		request.FoldAfter = &condition.After
	}
	return request
}

func (c *vectorCall) takeOutput() (output vectorOutput) {
	for c.step == StepRun {
		c.runRule()
	}
	switch sent, answer := &c.Append, &c.Command.Answer; c.step {
	case StepAppend:
		require.Equal(c.t, []any{c.end.Events, c.Command.Key}, []any{sent.Events, sent.IdempotencyKey})
		if output.Replay = !sent.IsProvisional && sent.Limits == nil && sent.Condition == nil; output.Replay {
			break
		}
		require.Equal(c.t, []any{true, uint64(callScope), uint32(callID), dcb.Receipt{Result: []byte(c.end.Result), CommandHash: commandHash}},
			[]any{sent.IsProvisional, sent.CallScope, sent.CallID, sent.Receipt})
		if output.Append = c.convertRequest(sent.Limits, sent.Condition); sent.FenceToken != startToken {
			output.Append.FenceToken = sent.FenceToken
		}
		require.False(c.t, sent.FenceToken.IsZero())
	case StepCheck:
		output.Check = c.convertRequest(c.Check.Limits, c.Check.Condition)
		output.Check.HasKey = c.Check.IdempotencyKey == c.Command.Key && c.Check.CallScope == callScope && c.Check.CallID == callID
	case StepCount:
		require.Equal(c.t, c.vector.Items, c.Count.Items)
		output.Count = &struct{ Before uint64 }{c.Count.Before}
	case StepWait:
		output.Wait = true
	default:
		result, _ := answer.Result.(string)
		output.Answer = &vectorAnswer{cmp.Or(result, string(answer.EncodedResult)), string(dcb.GetCode(answer.Err)), answer.EventCount > 0, answer.DecidedAt}
		if errors.Is(answer.Err, errRule) {
			output.Answer.Error = errRule.Error()
		} else if answer.Verdict == core.KeyReused {
			output.Answer.Error = string(dcb.CodeIdempotencyKeyReused)
		}
	}
	return output
}

func TestVectors(t *testing.T) {
	data, err := os.ReadFile("../../../clients/vectors/totals.json")
	require.NoError(t, err)
	data = bytes.ReplaceAll(data, []byte(`"largest"`), strconv.AppendInt(nil, math.MaxInt64, 10))
	decoder := json.NewDecoder(bytes.NewReader(bytes.ReplaceAll(data, []byte(`"smallest"`), strconv.AppendInt(nil, math.MinInt64, 10))))
	decoder.DisallowUnknownFields()
	var vectors []*vector
	require.NoError(t, decoder.Decode(&vectors))
	require.NotEmpty(t, vectors)
	for _, v := range vectors {
		t.Run(v.Name, func(t *testing.T) {
			estimates, calls := NewEstimates(100), map[string]*vectorCall{}
			for _, estimate := range v.Estimates {
				estimates.entries.SetValue(newItemTotal(v.Items[estimate.Item]).key, &sharedEstimate{total: estimate.Total, reportedAt: 1}, 1)
			}
			for i, step := range v.Steps {
				if step.Start != nil {
					calls[step.Call] = startVectorCall(t, v, estimates, step.Start.Key)
				} else {
					calls[step.Call].applyInput(&step)
				}
				require.Equal(t, step.Expect, calls[step.Call].takeOutput(), "step %d", i)
			}
		})
	}
}

func TestRetryDelaysOfConflictsAreBounded(t *testing.T) {
	v := &vector{HasFold: true, Rule: ruleNode{Events: []dcb.Event{{Type: "Sold"}}}}
	c := startVectorCall(t, v, NewEstimates(1), "order")
	for _, expected := range []Step{StepWait, StepWait, StepCheck} {
		c.runRule()
		require.Equal(t, expected, c.CompleteAppend(dcb.AppendResult{}, &dcb.Error{Code: dcb.CodeConflict, RetryAfter: 4 * time.Second}, 0))
		if expected == StepWait {
			require.Equal(t, 4*time.Second, c.Delay)
			require.Equal(t, StepRun, c.CompleteWait(true))
		}
	}
	require.Equal(t, "order", c.Check.IdempotencyKey)
	require.Equal(t, StepDone, c.CompleteCheck(dcb.CheckResult{}, nil))
	require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(c.Command.Answer.Err))
}
