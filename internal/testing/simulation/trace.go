package simulation

import (
	"encoding/json"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// maxTracedMessageLength truncates the description of one message.
const maxTracedMessageLength = 1500

func (c *cluster) writeTrace(format string, arguments ...any) {
	if c.trace != nil {
		fmt.Fprintf(c.trace, "%.6f %s\n", c.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// newTraceLogger returns a logger that writes to c.trace, with simulated times.
func newTraceLogger(c *cluster) *slog.Logger {
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, c.now)
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(c.trace, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: replaceTime}))
}

func (c *cluster) traceMessage(verb string, sent envelope) {
	if c.trace != nil {
		c.writeTrace("%s %s/%d>%s/%d %.*s", verb, sent.from.Node, sent.from.Actor, sent.to.Node, sent.to.Actor,
			maxTracedMessageLength, describeMessage(sent.message))
	}
}

func describeMessage(message protocol.Message) string {
	if m := decodeRaftMessage(message); m != nil {
		return fmt.Sprintf("%v term=%d logTerm=%d index=%d entryCount=%d commit=%d reject=%t",
			m.GetType(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), len(m.Entries), m.GetCommit(), m.GetReject())
	}
	return describeValue(message)
}

func describeValue(value any) string {
	// Messages and requests consist of types that always have a JSON encoding.
	encoded, _ := json.Marshal(value)
	return fmt.Sprintf("%T %s", value, encoded)
}

// decodeRaftMessage returns the content of a protocol.RaftMessage, and otherwise nil.
func decodeRaftMessage(message protocol.Message) *raftpb.Message {
	if wrapper, isRaft := message.(*protocol.RaftMessage); isRaft {
		if decoded := new(raftpb.Message); proto.Unmarshal(wrapper.Payload, decoded) == nil {
			return decoded
		}
	}
	return nil
}

// describedMap formats the placement of a map when it is printed.
type describedMap struct{ *protocol.ClusterMap }

func (m describedMap) String() string {
	description := fmt.Sprintf("map %d: voters %v, partitions %v", m.Version, m.Voters, m.Partitions)
	for _, n := range m.Nodes {
		description += fmt.Sprintf(", %s@%d", n.ID, n.Incarnation)
		if n.Down || n.Draining {
			description += fmt.Sprintf(" (down=%t dead=%t draining=%t)", n.Down, n.Dead, n.Draining)
		}
	}
	return description
}
