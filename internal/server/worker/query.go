package worker

import (
	"context"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

// query asks the worker for the items of a command of an HTTP client.
type query struct {
	command []byte
	reply   chan jsonapi.StepReply
}

func (s *session) resolveItems(ctx context.Context, command []byte) ([]jsonapi.FoldItem, error) {
	q := &query{command, make(chan jsonapi.StepReply, 1)}
	for queries := s.queries; ; {
		select {
		case queries <- q:
			queries = nil
		case reply := <-q.reply:
			if reply.Err != nil {
				return nil, newDeciderError(dcb.ConvertError(reply.Err).Message)
			} else if reply.Error != nil {
				return nil, newDeciderError(*reply.Error)
			} else if _, err := s.convertItems(reply.Items); err != nil {
				return nil, newDeciderError("the query returned invalid items: " + dcb.ConvertError(err).Message)
			}
			return reply.Items, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-s.lifetime.Done():
			return nil, dcb.Errorf(dcb.CodeUnavailable, "the worker was lost: %v", context.Cause(s.lifetime))
		}
	}
}

// resolveQueries sends, as one task, the queries that arrived during the previous one.
func (s *session) resolveQueries() {
	for pending := []*query{}; ; {
		for len(pending) == 0 || len(pending) < maxStepCount && len(s.queries) > 0 {
			select {
			case q := <-s.queries:
				pending = append(pending, q)
			case <-s.lifetime.Done():
				return
			}
		}
		fields, stepCount := []byte(`"slots":[],"steps":[`), 0
		for ; stepCount < len(pending) && len(fields) < fullTaskBytes; stepCount++ {
			fields = append(append(append(jsonapi.AppendSeparator(fields), `{"query":`...), pending[stepCount].command...), '}')
		}
		replies, err := s.runTask(append(fields, ']'), stepCount)
		if err != nil {
			return
		}
		for i, reply := range replies {
			pending[i].reply <- reply
		}
		pending = pending[len(replies):]
	}
}
