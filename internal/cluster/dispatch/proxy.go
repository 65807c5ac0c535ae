package dispatch

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// proxyStream connects a member that cannot dial a gateway, such as one behind a load balancer.
// It adds no pause, and passes the member's token on. address comes from the cluster map.
// Each stream has its own connection, which thus ends when the member gives up on the gateway.
func (s *Service) proxyStream(
	ctx context.Context, end context.CancelCauseFunc, member tagstorev1.Routing_AttachServer, request *tagstorev1.SessionRequest, address string,
) error {
	security := insecure.NewCredentials()
	if s.config.PeerTLS != nil {
		security = credentials.NewTLS(s.config.PeerTLS)
	}
	connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(security), grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(tagstorev1.Codec{}), grpc.MaxCallRecvMsgSize(tagstorev1.MaxMessageBytes)),
		grpc.WithStaticStreamWindowSize(tagstorev1.StreamWindowBytes), grpc.WithStaticConnWindowSize(tagstorev1.StreamWindowBytes))
	if err != nil {
		return err
	}
	defer connection.Close()
	stop := context.AfterFunc(member.Context(), func() { end(member.Context().Err()) })
	defer stop()
	headers := metadata.MD{}
	for _, name := range []string{"authorization", dcb.ClusterIDHeader} {
		headers.Set(name, metadata.ValueFromIncomingContext(member.Context(), name)...)
	}
	gateway, err := tagstorev1.NewRoutingClient(connection).Attach(metadata.NewOutgoingContext(ctx, headers))
	if err != nil {
		return err
	}
	request.IsProxied = true
	if err := gateway.Send(&tagstorev1.MemberFrame{Request: request}); err != nil {
		return err
	}
	go func() {
		// The gateway ends the stream when it has read the member's last frames.
		if err := errors.Join(copyFrames(member.Recv, gateway.Send), gateway.CloseSend()); err != nil {
			end(err)
		}
	}()
	go func() { end(copyFrames(gateway.Recv, member.Send)) }()
	<-ctx.Done()
	return context.Cause(ctx)
}

// copyFrames returns nil at the end of the input.
func copyFrames[Frame any](receive func() (*Frame, error), send func(*Frame) error) error {
	for {
		frame, err := receive()
		if err == nil {
			err = send(frame)
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
