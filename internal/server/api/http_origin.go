package api

import (
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/wildgate/tagstore/dcb"
)

var crossOriginProtection = http.NewCrossOriginProtection()

// checkOrigin refuses requests that a browser sends for a page of another
// origin. Under /v1/ that includes GET, which could hold subscriptions open.
func checkOrigin(request *http.Request) error {
	checked := *request
	if strings.HasPrefix(request.URL.Path, "/v1/") {
		checked.Method = http.MethodPost
	}
	if err := crossOriginProtection.Check(&checked); err != nil {
		return dcb.Errorf(dcb.CodePermissionDenied, "%v", err)
	}
	return nil
}

// checkHost prevents DNS rebinding, where a page's own host name is resolved to
// loopback so that its requests count as same-origin. Tokens and TLS each
// prevent that already, and the names of other interfaces are not known here.
func (s *Server) checkHost(request *http.Request) error {
	local, _ := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if s.authenticator.isEnabled || request.TLS != nil || (local != nil && !local.IP.IsLoopback()) {
		return nil
	}
	host := (&url.URL{Host: request.Host}).Hostname()
	isHost := func(name string) bool { return strings.EqualFold(name, host) }
	if host == "" || net.ParseIP(host) != nil || isHost("localhost") || slices.ContainsFunc(s.config.AllowedHosts, isHost) {
		return nil
	}
	return dcb.Errorf(dcb.CodePermissionDenied, "the Host header %q is not allowed without tokens or TLS; use localhost or an IP address", request.Host)
}
