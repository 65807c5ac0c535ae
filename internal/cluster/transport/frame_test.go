package transport

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

func TestFrameIsCompressedOnlyIfItShrinks(t *testing.T) {
	random := make([]byte, 4096)
	_, _ = rand.Read(random)
	var scratch []byte
	for name, test := range map[string]struct {
		record       []byte
		isCompressed bool
	}{
		"repetitive": {bytes.Repeat([]byte("purchase"), 512), true},
		"random":     {random, false},
		"short":      {make([]byte, 100), false},
	} {
		frame, _ := encodeFrame(nil, frameLabel{7, protocol.FirstClusterVersion}, []envelope{{message: &protocol.EpochRequest{Block: test.record}}})
		sent := compressFrame(bytes.Clone(frame), &scratch)
		require.Equal(t, test.isCompressed, len(sent) < len(frame), name)
		clusterID, body, err := parseFrame(sent)
		require.NoError(t, err, name)
		require.Equal(t, uint64(7), clusterID, name)
		require.Equal(t, frame[frameHeaderBytes:], body, name)
	}
}

func TestCompressedFrameAboveTheSizeLimitIsRefused(t *testing.T) {
	frame := binary.AppendUvarint(make([]byte, frameHeaderBytes), maxFrameBytes+1)
	sealFrame(frame, compressedFlag)
	_, _, err := parseFrame(frame)
	require.ErrorIs(t, err, errCorruptFrame)
}

func parseFrame(frame []byte) (clusterID uint64, body []byte, err error) {
	reader := bytes.NewReader(frame)
	label, body, _, err := readFrame(reader, reader)
	return label.clusterID, body, err
}

func TestTransferOnOneHostIsCompressedAndCountedAsSent(t *testing.T) {
	sender, receiver := startTestNode(t, 1), startTestNode(t, 1)
	reply := &protocol.SpanReply{Blocks: []format.Block{make([]byte, 1<<20)}}
	sender.Send(protocol.ActorReplica, receiver.address, reply)
	require.Equal(t, reply, receiver.receiveDelivery(t).message)
	require.Less(t, receiver.Statistics.ReceivedBytes.Load(), uint64(1<<10))
}
