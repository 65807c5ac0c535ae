package standby

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// hedgeDelay is how long an endpoint that does not answer delays the attempt on the next.
const hedgeDelay = 250 * time.Millisecond

// clusterRole names a cluster and its flags in errors.
type clusterRole struct{ role, flagPrefix string }

var (
	standbyRole = clusterRole{"the standby", "--"}
	sourceRole  = clusterRole{"the source", "--source-"}
)

// remoteCluster is a cluster as an operator's command sees it. It uses only the first cluster that answers.
type remoteCluster struct {
	clusterRole
	clusterID string
	// endpoints starts with the one that has answered last.
	endpoints []*endpoint
	// timeout bounds each call with its retries.
	timeout time.Duration
	// tlsConfig is nil without TLS.
	tlsConfig *tls.Config
}

func dialCluster(role clusterRole, config client.Config, timeout time.Duration) (*remoteCluster, error) {
	c := &remoteCluster{clusterRole: role, clusterID: config.ClusterID, timeout: timeout, tlsConfig: config.TLS}
	for _, address := range config.Endpoints {
		dialed, err := dialEndpoint(address, config, nil)
		if err != nil {
			c.closeConnections()
			return nil, err
		}
		c.endpoints = append(c.endpoints, dialed)
	}
	if len(c.endpoints) == 0 {
		return nil, fmt.Errorf("%s has no endpoints", c.role)
	}
	return c, nil
}

func (c *remoteCluster) closeConnections() {
	for _, open := range c.endpoints {
		_ = open.connection.Close() // It fails only if it is closed already.
	}
}

// callCluster returns the first result or permanent error of any endpoint. call must be idempotent.
func callCluster[Result any](ctx context.Context, c *remoteCluster, call func(context.Context, *endpoint) (Result, error)) (result Result, err error) {
	callContext, cancel := context.WithTimeout(selectCluster(ctx, c.clusterID), c.timeout)
	defer cancel()
	var attempts sync.WaitGroup
	var mutex sync.Mutex
	err, answeredIndex := context.DeadlineExceeded, -1
	tlsErrors := make([]error, len(c.endpoints))
	for index, target := range c.endpoints {
		attempts.Go(func() {
			if waitFor(callContext, c.timeout/2) == nil {
				tlsErrors[index] = findTLSMismatch(callContext, target.address, c.tlsConfig)
			}
		})
		attempts.Go(func() {
			// The last attempts start within the first half of the timeout.
			for delay := time.Duration(index) * min(hedgeDelay, c.timeout/time.Duration(2*len(c.endpoints))); waitFor(callContext, delay) == nil; delay = retryDelay {
				attemptResult, attemptError := call(callContext, target)
				mutex.Lock()
				if answeredIndex < 0 && (attemptError == nil || callContext.Err() == nil) {
					if result, err = attemptResult, attemptError; !isTransient(err) {
						answeredIndex = index
						cancel()
					}
				}
				mutex.Unlock()
			}
		})
	}
	attempts.Wait()
	switch {
	case answeredIndex < 0 && ctx.Err() != nil:
		return result, context.Cause(ctx)
	case answeredIndex < 0 && cmp.Or(tlsErrors...) != nil:
		return result, fmt.Errorf("%s cannot be reached, because %w; check %[3]stls and %[3]stls-ca", c.role, cmp.Or(tlsErrors...), c.flagPrefix)
	case answeredIndex < 0:
		return result, fmt.Errorf("%s has not answered within %v: %w", c.role, c.timeout, err)
	case status.Code(err) == codes.Unimplemented:
		return result, fmt.Errorf("%s runs a release without standbys: %w", c.role, err)
	case err != nil:
		return result, fmt.Errorf("%s: %w", c.role, err)
	}
	c.endpoints[0], c.endpoints[answeredIndex] = c.endpoints[answeredIndex], c.endpoints[0]
	return result, nil
}

// findTLSMismatch tries a TLS handshake with address, and sends nothing else. It returns nil unless the answer contradicts config,
// which is nil without TLS. To gRPC such an endpoint looks like one that has stopped.
func findTLSMismatch(ctx context.Context, address string, config *tls.Config) error {
	connection, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if err == nil {
		defer connection.Close()
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isPlaintext := errors.AsType[tls.RecordHeaderError](err)
	switch {
	case config == nil && (err == nil || isUntrusted):
		return fmt.Errorf("%s requires TLS", address)
	case config != nil && isUntrusted:
		return fmt.Errorf("%s has answered with a certificate that is not trusted: %w", address, err)
	case config != nil && isPlaintext:
		return fmt.Errorf("%s has answered without TLS", address)
	}
	return nil
}

func isTransient(err error) bool {
	return dcb.GetCode(err).IsTransient() && status.Code(err) != codes.Unimplemented
}

// isCredentialError reports whether a cluster has answered, but refused the token.
func isCredentialError(err error) bool {
	failure, _ := errors.AsType[*dcb.Error](err)
	return failure != nil && (failure.Code == dcb.CodeUnauthenticated || failure.Code == dcb.CodePermissionDenied)
}

// getState requires the admin right.
func (c *remoteCluster) getState(ctx context.Context) (*tagstorev1.RestoreState, error) {
	state, err := callCluster(ctx, c, func(ctx context.Context, target *endpoint) (*tagstorev1.RestoreState, error) {
		return target.GetRestoreState(ctx, &tagstorev1.GetRestoreStateRequest{})
	})
	if err == nil {
		c.clusterID = state.ClusterId
	}
	return state, err
}

func (c *remoteCluster) changeState(ctx context.Context, request *tagstorev1.ChangeStandbyStateRequest) (*tagstorev1.RestoreState, error) {
	return callCluster(ctx, c, func(ctx context.Context, target *endpoint) (*tagstorev1.RestoreState, error) {
		return target.ChangeStandbyState(ctx, request)
	})
}

func (c *remoteCluster) readPage(ctx context.Context, after, through uint64) (*tagstorev1.ReadAppendsResponse, error) {
	return c.readSelectedPage(ctx, &tagstorev1.ReadAppendsRequest{After: after, Through: through})
}

func (c *remoteCluster) readSelectedPage(ctx context.Context, request *tagstorev1.ReadAppendsRequest) (*tagstorev1.ReadAppendsResponse, error) {
	return callCluster(ctx, c, func(ctx context.Context, target *endpoint) (*tagstorev1.ReadAppendsResponse, error) {
		return target.ReadAppends(ctx, request)
	})
}

// getSourceState requires the backup right.
func (c *remoteCluster) getSourceState(ctx context.Context) (*tagstorev1.RestoreState, error) {
	return callCluster(ctx, c, func(ctx context.Context, target *endpoint) (*tagstorev1.RestoreState, error) {
		return target.GetSourceState(ctx, &tagstorev1.GetRestoreStateRequest{})
	})
}

// requestTombstones selects an endpoint that answers. The call itself has no timeout, since it reads all events that match query.
func (c *remoteCluster) requestTombstones(ctx context.Context, query dcb.Query) error {
	_, err := c.getSourceState(ctx)
	if err == nil {
		_, err = c.endpoints[0].AppendMissingTombstones(selectCluster(ctx, c.clusterID), &tagstorev1.AppendMissingTombstonesRequest{Query: tagstorev1.FromQuery(query)})
	}
	return err
}
