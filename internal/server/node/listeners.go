package node

import (
	"cmp"
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/connlimit"
	"github.com/wildgate/tagstore/internal/runtime/tcp"
)

type listeners struct {
	http, grpc, peer net.Listener
	clientLimiter    *connlimit.Limiter
}

// openListeners binds the three ports and derives the node's advertised addresses.
func (n *Node) openListeners() (err error) {
	if n.listeners.http, err = n.openListener("http-address", n.config.HTTPAddress); err != nil {
		return err
	}
	if n.listeners.grpc, err = n.openListener("grpc-address", n.config.GRPCAddress); err != nil {
		return err
	}
	if n.listeners.peer, err = n.openListener("peer-address", n.config.PeerAddress); err != nil {
		return err
	}
	n.limitConnections()
	host, port, err := net.SplitHostPort(cmp.Or(n.config.AdvertiseAddress, n.config.PeerAddress))
	if err != nil {
		host, port = strings.Trim(n.config.AdvertiseAddress, "[]"), "0"
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("advertise-address: other nodes cannot dial host %q; set it to this machine's name or IP address", host)
	}
	if port == "0" {
		port = strconv.Itoa(n.listeners.peer.Addr().(*net.TCPAddr).Port)
	}
	n.info.ID = protocol.NodeID(net.JoinHostPort(host, port))
	n.info.HTTPAddress = getAdvertisedAddress(n.config.HTTPAddress, n.listeners.http, host)
	n.info.GRPCAddress = getAdvertisedAddress(n.config.GRPCAddress, n.listeners.grpc, host)
	return nil
}

// openListener checks the resolved address before it binds, so that a refused
// configuration never opens a port beyond loopback.
func (n *Node) openListener(setting, address string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", setting, err)
	}
	isSecured := n.credentials.usesTLS() && len(n.credentials.initialTokens) > 0
	if !resolved.IP.IsLoopback() && !isSecured && !n.config.Insecure {
		return nil, fmt.Errorf("%s: %q is beyond loopback, which requires tls-cert, tls-key, tls-ca and tokens-file "+
			"(`tagstore certs` creates them), or --insecure on a trusted network", setting, address)
	}
	listener, err := tcp.Listen(resolved.String())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", setting, err)
	}
	n.addCleanup(func() { _ = listener.Close() }) // Its server may have closed it already.
	return listener, nil
}

// getAdvertisedAddress keeps the configured host, which certificates name, and
// replaces a wildcard with nodeHost.
func getAdvertisedAddress(configured string, listener net.Listener, nodeHost string) string {
	bound := listener.Addr().(*net.TCPAddr)
	host, _, _ := net.SplitHostPort(configured) // listen has parsed it.
	if bound.IP.IsUnspecified() {
		host = nodeHost
	}
	return net.JoinHostPort(host, strconv.Itoa(bound.Port))
}
