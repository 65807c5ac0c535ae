package console

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// maxSampledPeerCount bounds the requests that one overview causes.
	maxSampledPeerCount = 63
	maxReportBytes      = 1 << 20
	// reportTimeout bounds the delay that a stalled peer adds to an overview.
	reportTimeout         = 1500 * time.Millisecond
	peerConnectionTimeout = 10 * time.Second
)

type overview struct {
	Status dcb.Status `json:"status"`
	// Reports starts with the report of the answering node.
	Reports []report `json:"reports"`
}

// collectOverview queries the peers on behalf of the browser, which the nodes
// would refuse as cross-origin. Each peer checks the caller's authorization.
func (c *Console) collectOverview(ctx context.Context, authorization string) overview {
	status := c.config.GetStatus()
	status.Deciders = nil // Their errors need a right that the console does not.
	peers := selectPeers(&status)
	reports := make([]report, 1+len(peers))
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var group sync.WaitGroup
	for index, peer := range peers {
		group.Go(func() {
			fetched, err := c.fetchReport(ctx, peer.HTTPAddress, authorization)
			if err != nil {
				fetched = report{Node: peer.PeerAddress, Error: err.Error()}
			} else if fetched.Node != peer.PeerAddress {
				// Nodes on different machines may all advertise one loopback HTTP address.
				fetched = report{Node: peer.PeerAddress, Error: fmt.Sprintf("HTTP address %s reaches node %s", peer.HTTPAddress, fetched.Node)}
			}
			reports[1+index] = fetched
		})
	}
	reports[0] = c.buildReport(&status)
	group.Wait()
	return overview{Status: status, Reports: reports}
}

// selectPeers returns live peers. Preferred gateways come first, because they
// count the requests of all clients that use discovery.
func selectPeers(status *dcb.Status) []dcb.NodeStatus {
	var gateways, others []dcb.NodeStatus
	for _, node := range status.Nodes {
		switch {
		case !node.Alive || node.PeerAddress == status.Node:
		case node.PreferredGateway:
			gateways = append(gateways, node)
		default:
			others = append(others, node)
		}
	}
	peers := slices.Concat(gateways, others)
	return peers[:min(len(peers), maxSampledPeerCount)]
}

// fetchReport follows no redirect, so authorization reaches only address.
func (c *Console) fetchReport(ctx context.Context, address, authorization string) (fetched report, err error) {
	target := url.URL{Scheme: "http", Host: address, Path: reportPath}
	if c.config.PeerTLS != nil {
		target.Scheme = "https"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.String(), nil)
	if err != nil {
		return fetched, err
	}
	request.Header.Set("Authorization", authorization)
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return fetched, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fetched, fmt.Errorf("%s answered %s", address, response.Status)
	}
	err = json.NewDecoder(io.LimitReader(response.Body, maxReportBytes)).Decode(&fetched)
	return fetched, err
}
