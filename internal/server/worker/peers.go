package worker

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
)

const (
	// forwardedHeader marks a request from another node, which is never forwarded again.
	forwardedHeader = "Tagstore-Forwarded"
	// noWorkerHeader marks the answer to a forwarded request for a decider that has no worker at that node.
	noWorkerHeader = "Tagstore-No-Worker"
	// searchTimeout bounds each request of the search for a decider, and searchResultLifetime the use of the result.
	searchTimeout          = time.Second
	searchResultLifetime   = time.Second
	maxIdleConnectionCount = 64
)

var errWorkerClosed = dcb.Errorf(dcb.CodeUnavailable, "the worker has closed")

// peers forwards requests to the gateways of other workers, with the caller's token.
type peers struct {
	config Config
	scheme string
	// transports maps the digest of each accepted secret to an *http.Transport. A node that revokes
	// a token closes the connections that have used it, so no two tokens may share one.
	transports sync.Map
	// addresses maps a deciderKey to a gateway that has recently had such a worker.
	addresses sync.Map
	directory directory
}

type deciderKey struct{ callerIdentity, decider string }

func getDeciderKey(request *http.Request) deciderKey {
	return deciderKey{api.GetCallerIdentity(request.Context()), request.PathValue("name")}
}

func newPeers(config Config) *peers {
	p := &peers{config: config, scheme: "http"}
	if config.PeerTLS != nil {
		p.scheme = "https"
	}
	return p
}

// getTransport takes the header of an authenticated request.
func (p *peers) getTransport(header http.Header) *http.Transport {
	var digest [sha256.Size]byte
	if p.config.UsesTokens {
		_, secret, _ := strings.Cut(header.Get("Authorization"), " ")
		digest = sha256.Sum256([]byte(strings.TrimSpace(secret)))
	}
	transport, exists := p.transports.Load(digest)
	if !exists {
		transport, _ = p.transports.LoadOrStore(digest, &http.Transport{
			TLSClientConfig: p.config.PeerTLS, DialContext: (&net.Dialer{Timeout: searchTimeout}).DialContext, TLSHandshakeTimeout: taskTimeout,
			MaxIdleConnsPerHost: maxIdleConnectionCount, IdleConnTimeout: time.Minute, ResponseHeaderTimeout: commandTimeout + searchTimeout,
		})
	}
	return transport.(*http.Transport)
}

func (p *peers) closeIdleConnections() {
	for _, transport := range p.transports.Range {
		transport.(*http.Transport).CloseIdleConnections()
	}
}

func isForwarded(request *http.Request) bool { return request.Header.Get(forwardedHeader) != "" }

func copyCredentials(request *http.Request) http.Header {
	header := http.Header{forwardedHeader: {"true"}}
	for _, name := range []string{"Authorization", dcb.ClusterIDHeader} {
		header[http.CanonicalHeaderKey(name)] = request.Header.Values(name)
	}
	return header
}

// forwardRequest ends when the cluster marks the gateway as down, also within a body.
func (p *peers) forwardRequest(writer http.ResponseWriter, request *http.Request, address string) (failure error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	defer time.AfterFunc(searchTimeout, func() { cancel(p.waitUntilDown(ctx, address)) }).Stop()
	proxy := httputil.ReverseProxy{
		Transport: p.getTransport(request.Header), FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0),
		Rewrite: func(proxied *httputil.ProxyRequest) {
			proxied.SetURL(&url.URL{Scheme: p.scheme, Host: address})
			proxied.Out.Header = copyCredentials(request)
		},
		ModifyResponse: func(response *http.Response) error {
			if response.Header.Get(noWorkerHeader) != "" {
				return errWorkerClosed
			}
			clear(writer.Header()) // The response has the same headers.
			return nil
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) {
			if failure = err; !errors.Is(err, errWorkerClosed) {
				failure = dcb.Errorf(dcb.CodeOutcomeUnknown, "the worker's gateway %s did not answer: %v", address, err)
			}
		},
	}
	proxy.ServeHTTP(writer, request.WithContext(ctx))
	return failure
}

func (p *peers) waitUntilDown(ctx context.Context, address string) error {
	for ticks := time.Tick(searchTimeout); slices.Contains(slices.Collect(maps.Values(p.config.GetGateways())), address); {
		select {
		case <-ticks:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return errors.New("the cluster has marked it as down")
}

// forwardToDecider forwards request with body to a gateway that has a worker of its decider.
func (p *peers) forwardToDecider(writer http.ResponseWriter, request *http.Request, body []byte) error {
	key := getDeciderKey(request)
	for !isForwarded(request) {
		address := p.findGateway(request, key)
		if address == "" {
			break
		}
		forwarded := request.Clone(request.Context())
		forwarded.Body = io.NopCloser(bytes.NewReader(body))
		if err := p.forwardRequest(writer, forwarded, address); !errors.Is(err, errWorkerClosed) {
			return err
		}
		p.addresses.CompareAndDelete(key, address)
	}
	if isForwarded(request) {
		writer.Header().Set(noWorkerHeader, "true")
		writer.Header()[workerGatewayHeader] = p.directory.listGatewayIDs(key)
	}
	return dcb.Errorf(dcb.CodeUnavailable, "no worker has registered decider %.200q with this token", key.decider)
}

// findGateway is searchGateways with a cache.
func (p *peers) findGateway(request *http.Request, key deciderKey) string {
	if address, exists := p.addresses.Load(key); exists {
		return address.(string)
	}
	address := p.searchGateways(request, key.decider)
	if address != "" {
		if _, exists := p.addresses.LoadOrStore(key, address); !exists {
			time.AfterFunc(searchResultLifetime, func() { p.addresses.Delete(key) })
		}
	}
	return address
}

// searchGateways asks the directories of decider, and the gateways that they name. It returns the first that reports a worker, or "".
func (p *peers) searchGateways(request *http.Request, decider string) string {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	gateways, header := p.config.GetGateways(), copyCredentials(request)
	answers, isAsked := make(chan probeAnswer), map[string]bool{}
	startProbe := func(address string) {
		if address != "" && !isAsked[address] {
			isAsked[address] = true
			go func() {
				select {
				case answers <- p.probeGateway(ctx, address, decider, header):
				case <-ctx.Done():
				}
			}()
		}
	}
	for _, address := range chooseDirectories(gateways, decider) {
		startProbe(address)
	}
	for answerCount := 0; answerCount < len(isAsked); answerCount++ {
		select {
		case answer := <-answers:
			if answer.isAccepted {
				return answer.address
			}
			for _, id := range answer.gatewayIDs {
				startProbe(gateways[id])
			}
		case <-ctx.Done():
			return ""
		}
	}
	return ""
}

type probeAnswer struct {
	address    string
	isAccepted bool
	gatewayIDs []string
}

// probeGateway requests the registration of decider, and waits for at most searchTimeout.
func (p *peers) probeGateway(ctx context.Context, address, decider string, header http.Header) probeAnswer {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	const prefix = "/v1/deciders/"
	probe := &http.Request{
		Method: http.MethodGet, Header: header, URL: &url.URL{Scheme: p.scheme, Host: address, Path: prefix + decider, RawPath: prefix + url.PathEscape(decider)},
	}
	response, err := p.getTransport(header).RoundTrip(probe.WithContext(ctx))
	if err != nil {
		return probeAnswer{address: address}
	}
	_, _ = io.Copy(io.Discard, response.Body) // It only allows the connection to be reused.
	_ = response.Body.Close()
	return probeAnswer{address, response.StatusCode == http.StatusOK, response.Header.Values(workerGatewayHeader)}
}
