package standby

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/tcp"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// connectTimeout bounds a handshake, and the wait for the answer to a ping.
	connectTimeout    = 2 * time.Second
	maxReconnectDelay = 500 * time.Millisecond
	retryDelay        = 100 * time.Millisecond
)

// endpoint is one address of a cluster. Addresses that the cluster advertises are never used, since another region may not reach them.
type endpoint struct {
	// hasSmallUnannouncedPages is set if the latest page had no announced size, and at most smallPageBytes.
	hasSmallUnannouncedPages atomic.Bool

	tagstorev1.BackupClient
	address, token string
	connection     *grpc.ClientConn
}

// BuildClientConfig returns the settings with which link reaches its source.
func BuildClientConfig(link protocol.SourceLink) (client.Config, error) {
	config := client.Config{Endpoints: link.Endpoints, Token: link.Token}
	if link.UsesTLS {
		config.TLS = &tls.Config{MinVersion: tls.VersionTLS12}
	}
	if link.UsesTLS && link.Authority != "" {
		if config.TLS.RootCAs = x509.NewCertPool(); !config.TLS.RootCAs.AppendCertsFromPEM([]byte(link.Authority)) {
			return config, errors.New("the certificate authority of the source contains no PEM certificate")
		}
	}
	return config, nil
}

// dialEndpoint connects at the first call. receivedAt, unless nil, gets the time of each arrival of bytes.
func dialEndpoint(address string, config client.Config, receivedAt *atomic.Pointer[time.Time]) (*endpoint, error) {
	if _, _, err := net.SplitHostPort(address); err != nil || strings.Contains(address, "/") {
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "endpoint %q is not a gRPC address of the form HOST:PORT", address)
	}
	transport := insecure.NewCredentials()
	if config.TLS != nil {
		transport = tcp.NewTLSCredentials(config.TLS)
	}
	if receivedAt != nil {
		transport = monitoredCredentials{transport, receivedAt}
	}
	connection, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(transport),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(tagstorev1.Codec{}), grpc.MaxCallRecvMsgSize(tagstorev1.MaxResponseBytes)),
		grpc.WithStaticStreamWindowSize(tagstorev1.StreamWindowBytes),
		grpc.WithStaticConnWindowSize(4*tagstorev1.ConnectionWindowBytes),
		grpc.WithReadBufferSize(tagstorev1.SocketBufferBytes),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: connectTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: retryDelay, Multiplier: 1.6, Jitter: 0.2, MaxDelay: maxReconnectDelay}, MinConnectTimeout: connectTimeout,
		}),
		grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, response any, target *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			return tagstorev1.FromGRPCError(invoke(addToken(ctx, config.Token), method, request, response, target, options...))
		}),
	)
	return &endpoint{BackupClient: tagstorev1.NewBackupClient(connection), address: address, token: config.Token, connection: connection}, err
}

func addToken(ctx context.Context, token string) context.Context {
	if token == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
}

// selectCluster makes every other cluster than clusterID, unless that is empty, refuse the calls of the result.
func selectCluster(ctx context.Context, clusterID string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, dcb.ClusterIDHeader, clusterID)
}

// waitFor returns the cause of ctx if that ends within duration.
func waitFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
