package api

import (
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/wildgate/tagstore/internal/runtime/compression"
)

var compressionOffer = metadata.Pairs(compression.AcceptHeader, compression.Encoding)

// offerCompression leaves the decision to the client, which alone knows whether
// it uses TLS up to a proxy. gRPC answers each stream in the encoding of its requests.
func offerCompression(stream grpc.ServerStream) {
	_ = stream.SetHeader(compressionOffer) // Fails only if the stream has ended.
}

func isCompressed(stream grpc.ServerStream) bool {
	transport, ok := grpc.ServerTransportStreamFromContext(stream.Context()).(interface{ SendCompress() string })
	return ok && transport.SendCompress() == compression.Encoding
}
