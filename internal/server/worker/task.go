package worker

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// taskTimeout ends the session of an unresponsive worker. It loses its items and locks much earlier.
	taskTimeout = 5 * time.Second
	// A task ends with the step that reaches fullTaskBytes, or with maxStepCount steps.
	fullTaskBytes = 2 << 20
	maxStepCount  = 2048
	// repliesPerGoroutine replies are decoded together. Decoding is on the serial path of a hot item.
	repliesPerGoroutine = 64
)

// pendingTask is a task that awaits its reply.
type pendingTask struct {
	reply chan [][]byte
	// isClaimed is set by the request that reads the reply, and cleared only if its body is incomplete.
	isClaimed atomic.Bool
}

// runTask sends a task with fields, and returns the replies to its first steps, at least one. An error has ended the session.
func (s *session) runTask(fields []byte, stepCount int) ([]jsonapi.StepReply, error) {
	id := strconv.FormatUint(s.lastTaskID.Add(1), 10)
	reply := make(chan [][]byte, 1)
	s.replies.Store(id, &pendingTask{reply: reply})
	defer s.replies.Delete(id)
	defer time.AfterFunc(taskTimeout, func() {
		s.end(dcb.Errorf(dcb.CodeUnavailable, "the worker has not answered task %s within %v", id, taskTimeout))
	}).Stop()
	message := slices.Concat(fmt.Appendf(nil, `{"taskId":%s,`, id), fields, []byte("}\n"))
	for messages := s.messages; ; {
		select {
		case messages <- message:
			messages = nil
		case lines := <-reply:
			if len(lines) > 0 && len(lines) <= stepCount {
				return decodeReplies(lines), nil
			}
			s.end(dcb.Errorf(dcb.CodeInvalidArgument, "the reply to task %s has %d lines; expected 1 to %d", id, len(lines), stepCount))
		case <-s.lifetime.Done():
			// A command may have crashed the worker. Its origin must count a lost owner, and get no reply that makes it run the command.
			_ = s.client.Close()
			return nil, context.Cause(s.lifetime)
		}
	}
}

func decodeReplies(lines [][]byte) []jsonapi.StepReply {
	replies := make([]jsonapi.StepReply, len(lines))
	decodePart := func(start int) {
		for i := start; i < min(start+repliesPerGoroutine, len(lines)); i++ {
			replies[i] = jsonapi.DecodeStepReply(lines[i])
		}
	}
	var decoders sync.WaitGroup
	for start := repliesPerGoroutine; start < len(lines); start += repliesPerGoroutine {
		decoders.Go(func() { decodePart(start) })
	}
	decodePart(0)
	decoders.Wait()
	return replies
}

// handleReply reads one body per task at a time, which bounds its memory. After an incomplete body, the task awaits a resend until taskTimeout.
func (s *session) handleReply(writer http.ResponseWriter, request *http.Request) error {
	id := request.PathValue("task")
	value, exists := s.replies.Load(id)
	if !exists {
		return dcb.Errorf(dcb.CodeInvalidArgument, "task %.60q does not await a reply", id)
	}
	task := value.(*pendingTask)
	if task.isClaimed.Swap(true) {
		return dcb.Errorf(dcb.CodeUnavailable, "another reply to task %s is being read", id)
	}
	request.Body = http.MaxBytesReader(writer, request.Body, tagstorev1.MaxMessageBytes)
	body, err := api.ReadBody(writer, request)
	var lines [][]byte
	if err == nil {
		lines, err = jsonapi.SplitLines(body, maxStepCount)
	} else if failure := dcb.ConvertError(err); !failure.TooLarge {
		task.isClaimed.Store(false)
		return dcb.Errorf(dcb.CodeUnavailable, "the reply to task %s is incomplete: %s", id, failure.Message)
	}
	s.replies.Delete(id)
	if err != nil {
		s.end(err)
		return err
	}
	task.reply <- lines
	api.WriteJSON(writer, struct{}{})
	return nil
}
