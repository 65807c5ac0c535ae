package endtoend

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

// lossyWriter discards writes while isDiscarding is set.
type lossyWriter struct {
	io.Writer
	isDiscarding *atomic.Bool
}

func (w lossyWriter) Write(data []byte) (int, error) {
	if w.isDiscarding.Load() {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

// startLossyProxy forwards one connection to target, and loses the replies once
// isDiscarding is set.
func startLossyProxy(t *testing.T, target string, isDiscarding *atomic.Bool) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	server, err := net.Dial("tcp", target)
	requireNoError(t, err)
	t.Cleanup(func() { _, _ = listener.Close(), server.Close() })
	go func() {
		if caller, err := listener.Accept(); err == nil {
			defer caller.Close()
			go func() { _, _ = io.Copy(server, caller) }()
			_, _ = io.Copy(lossyWriter{caller, isDiscarding}, server)
		}
	}()
	return listener.Addr().String()
}

func TestResendAfterLostReplyReturnsOriginalPositions(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{})
	var isDiscarding atomic.Bool
	lossy := connectClient(t, client.Config{Endpoints: []string{startLossyProxy(t, cluster.GRPCEndpoints()[0], &isDiscarding)}, DisableRetries: true})
	other := connectToNode(t, cluster, 1)
	_, err := lossy.Head(t.Context())
	requireNoError(t, err)

	// The condition matches the append's own events, so only the key can make the resend succeed.
	request := newAppend("order", "a", "b", "c")
	request.Condition = &dcb.AppendCondition{FailIfEventsMatch: newTagQuery("a")}
	isDiscarding.Store(true)
	answer := make(chan error, 1)
	lossy.AppendAsync(t.Context(), &request, func(_ dcb.AppendResult, err error) { answer <- err })
	waitUntil(t, "the append has committed", func() bool { head, _ := other.Head(t.Context()); return head > 0 })
	requireNoError(t, cluster.KillNode(0))
	if err := <-answer; dcb.GetCode(err) != dcb.CodeOutcomeUnknown {
		t.Fatalf("the append returned %v; expected outcome_unknown", err)
	}

	expected := dcb.AppendResult{FirstPosition: 1, LastPosition: 3, Duplicate: true}
	if result, err := other.Append(t.Context(), request); err != nil || result != expected {
		t.Fatalf("the resend returned %+v and error %v; expected %+v", result, err, expected)
	}
	requireCopyCount(t, other, request, 1)
}
