package client

// gRPC exposes neither the settings of its peer nor the progress of an incomplete message, so this file reads both from the frames.

import (
	"context"
	"encoding/binary"
	"math"
	"net"
	"sync/atomic"
	"syscall"

	"google.golang.org/grpc/credentials"

	"github.com/wildgate/tagstore/internal/runtime/tcp"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// See RFC 9113, sections 4.1 and 6.
const (
	frameHeaderBytes            = 9
	settingBytes                = 6
	dataFrameType               = 0
	settingsFrameType           = 4
	maxConcurrentStreamsSetting = 3
)

// peerState describes the HTTP/2 peer of a connection.
type peerState struct {
	// readCount counts the reads that prove that a gateway is running. A proxy sends all frames but DATA itself.
	readCount atomic.Uint64
	// streamLimit is 0 until the first settings have arrived.
	streamLimit atomic.Uint32
	// socket is the latest one that was dialed.
	socket atomic.Pointer[syscall.RawConn]
}

// hasUnreadBytes reports that this process is behind, so that an unchanged readCount proves nothing about the peer.
// Call it before loading readCount, or a read between the two is missed.
func (p *peerState) hasUnreadBytes() bool {
	socket := p.socket.Load()
	return socket != nil && tcp.IsReadable(*socket)
}

// isProxy reports whether the streams of the connection may end at different gateways.
func (p *peerState) isProxy() bool {
	limit := p.streamLimit.Load()
	return limit != 0 && limit != tagstorev1.GatewayStreamLimit
}

// frameParser updates peer from the bytes of one socket.
type frameParser struct {
	peer *peerState
	// isGateway ends the parsing.
	isGateway bool
	// field is the incomplete frame header or setting.
	field     []byte
	frameType byte
	// remainingBytes is the rest of the current frame's payload.
	remainingBytes int
	// streamLimit is published at the end of a SETTINGS frame.
	streamLimit uint32
}

func newFrameParser(peer *peerState) frameParser {
	return frameParser{peer: peer, streamLimit: math.MaxUint32}
}

func (p *frameParser) parseBytes(data []byte) {
	for len(data) > 0 && !p.isGateway {
		if p.remainingBytes > 0 && p.frameType != settingsFrameType {
			count := min(len(data), p.remainingBytes)
			if data, p.remainingBytes = data[count:], p.remainingBytes-count; p.frameType == dataFrameType {
				p.peer.readCount.Add(1)
			}
			continue
		}
		p.field, data = append(p.field, data[0]), data[1:]
		switch {
		case p.remainingBytes <= 0 && len(p.field) == frameHeaderBytes:
			p.remainingBytes, p.frameType = int(binary.BigEndian.Uint32(p.field)>>8), p.field[3]
		case p.remainingBytes > 0 && len(p.field) == settingBytes:
			if p.remainingBytes -= settingBytes; binary.BigEndian.Uint16(p.field) == maxConcurrentStreamsSetting {
				p.streamLimit = max(binary.BigEndian.Uint32(p.field[2:]), 1)
			}
		default:
			continue
		}
		if p.field = p.field[:0]; p.frameType == settingsFrameType && p.remainingBytes == 0 {
			p.peer.streamLimit.Store(p.streamLimit)
			p.isGateway = !p.peer.isProxy()
		}
	}
}

// monitoredCredentials counts reads below TLS, where a record may be incomplete, and parses frames above it.
type monitoredCredentials struct {
	credentials.TransportCredentials
	peer *peerState
}

func (c monitoredCredentials) Clone() credentials.TransportCredentials {
	return monitoredCredentials{c.TransportCredentials.Clone(), c.peer}
}

func (c monitoredCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, &monitoredSocket{socket, func([]byte) {
		if !c.peer.isProxy() {
			c.peer.readCount.Add(1)
		}
	}})
	if err != nil {
		return nil, nil, err
	}
	parser := newFrameParser(c.peer)
	return &monitoredSocket{secured, parser.parseBytes}, info, nil
}

type monitoredSocket struct {
	net.Conn
	onRead func([]byte)
}

func (s *monitoredSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	s.onRead(buffer[:byteCount])
	return byteCount, err
}
