package client

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func encodeFrame(frameType byte, payload ...byte) []byte {
	return append([]byte{0, byte(len(payload) >> 8), byte(len(payload)), frameType, 0, 0, 0, 0, 0}, payload...)
}

func encodeSettings(streamLimit uint32) []byte {
	return encodeFrame(settingsFrameType, binary.BigEndian.AppendUint32([]byte{0, 4, 0, 0, 0, 7, 0, maxConcurrentStreamsSetting}, streamLimit)...)
}

func TestOnlyDataFromAProxyCountsAsProgress(t *testing.T) {
	const windowUpdateFrameType = 8
	ownFrames := slices.Concat(encodeSettings(128), encodeFrame(settingsFrameType), encodeFrame(windowUpdateFrameType, 0, 0, 0, 9), encodeSettings(5))
	for chunkBytes := 1; chunkBytes <= len(ownFrames); chunkBytes++ {
		var peer peerState
		parser := newFrameParser(&peer)
		for chunk := range slices.Chunk(ownFrames, chunkBytes) {
			parser.parseBytes(chunk)
		}
		require.EqualValues(t, 5, peer.streamLimit.Load())
		require.Zero(t, peer.readCount.Load())
		parser.parseBytes(encodeFrame(dataFrameType, make([]byte, 300)...)[:frameHeaderBytes+1])
		require.EqualValues(t, 1, peer.readCount.Load())
	}
}

func TestSettingsIdentifyAGateway(t *testing.T) {
	for expectedLimit, frame := range map[uint32][]byte{
		tagstorev1.GatewayStreamLimit: encodeSettings(tagstorev1.GatewayStreamLimit), 100: encodeSettings(100), math.MaxUint32: encodeFrame(settingsFrameType),
	} {
		var peer peerState
		new(newFrameParser(&peer)).parseBytes(frame)
		require.Equal(t, expectedLimit, peer.streamLimit.Load())
		require.Equal(t, expectedLimit != tagstorev1.GatewayStreamLimit, peer.isProxy())
	}
}
