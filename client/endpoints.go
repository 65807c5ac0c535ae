package client

// An endpoint's name may have several IP addresses, of which some are dead, not
// ready or of another cluster. Each is therefore a fallback of its own, written
// "HOST:PORT/IP:PORT": the first part is the name that TLS verifies.

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/connectivity"

	"github.com/wildgate/tagstore/internal/runtime/tcp"
)

const (
	fallbackSeparator = "/"
	// resolveTimeout bounds the wait for DNS, which only follows a failed or slow attempt.
	resolveTimeout = time.Second
)

// resolveName is modified only by tests, and read only by Connect.
var resolveName = tcp.Resolve

// splitAddress returns the name in address, and the address to dial.
func splitAddress(address string) (name, socketAddress string) {
	if name, socketAddress, isFallback := strings.Cut(address, fallbackSeparator); isFallback {
		return name, socketAddress
	}
	return address, address
}

// resolveEndpoints replaces the fallbacks. A name that fails to resolve keeps its former ones.
func (p *connectionPool) resolveEndpoints(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	var lookups sync.WaitGroup
	for index, endpoint := range p.endpoints {
		lookups.Go(func() {
			addresses, err := p.resolveName(ctx, endpoint)
			if err != nil {
				return
			}
			var fallbacks []string
			for _, address := range addresses {
				if len(addresses) > 1 {
					fallbacks = append(fallbacks, endpoint+fallbackSeparator+address)
				}
			}
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.fallbacks[index] = fallbacks
		})
	}
	lookups.Wait()
	p.discardObsoleteFallbacks()
}

// appendEndpoints adds the endpoints and then their fallbacks, unless addresses has them.
func (p *connectionPool) appendEndpoints(addresses []string) []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, address := range slices.Concat(p.endpoints, slices.Concat(p.fallbacks...)) {
		if !slices.Contains(addresses, address) {
			addresses = append(slices.Clip(addresses), address)
		}
	}
	return addresses
}

// discardObsoleteFallbacks stops the redialing of addresses that DNS no longer
// lists. An established connection stays, because it may carry calls.
func (p *connectionPool) discardObsoleteFallbacks() {
	p.mutex.Lock()
	connections, current := slices.Collect(maps.Values(p.byAddress)), slices.Concat(p.fallbacks...)
	p.mutex.Unlock()
	for _, pooled := range connections {
		if strings.Contains(pooled.address, fallbackSeparator) && !slices.Contains(current, pooled.address) && pooled.GetState() != connectivity.Ready {
			p.discardConnection(pooled)
		}
	}
}
