// Package console serves the web console: static assets, and the two JSON
// routes from which it derives cluster-wide health and rates.
//
// The assets are ES modules that are served unchanged. .ci/web checks their JSDoc types, and runs the browser tests.
// That needs Node.js 20, and chromium on PATH or a browser in CHROMIUM_BINARY; without either it installs Debian's package.
package console

import (
	"crypto/tls"
	"embed"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
)

// contentSecurityPolicy allows only the console's own files. Trusted Types
// without any policy make every assignment of a string as HTML throw.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

const (
	overviewPath = "/v1/console/overview"
	reportPath   = "/v1/console/report"
)

//go:embed assets
var assets embed.FS

// Config configures New. Its members must be safe for concurrent use.
type Config struct {
	GetStatus func() dcb.Status
	// GetLocalFigures returns a status with only Node, the in-doubt figures and HotTags. It asks no other node.
	GetLocalFigures func() dcb.Status
	Metrics         prometheus.Gatherer
	// PeerTLS verifies the HTTP listeners of other nodes. It is nil for plaintext.
	PeerTLS *tls.Config
}

// Console does no work between requests.
type Console struct {
	config    Config
	transport *http.Transport
}

// New returns a console without routes; see Register.
func New(config Config) *Console {
	return &Console{config: config, transport: &http.Transport{
		TLSClientConfig:     config.PeerTLS.Clone(),
		TLSHandshakeTimeout: peerConnectionTimeout,
		IdleConnTimeout:     peerConnectionTimeout,
	}}
}

// Register adds the console's routes to server. The assets hold no cluster
// data and need no token, because they include the form that asks for one.
func (c *Console) Register(server *api.Server) {
	server.Handle("GET /{$}", api.RightNone, http.HandlerFunc(serveAsset))
	server.Handle("GET /assets/{name}", api.RightNone, http.HandlerFunc(serveAsset))
	server.Handle("GET "+overviewPath, api.RightRead, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		api.WriteJSON(writer, c.collectOverview(request.Context(), request.Header.Get("Authorization")))
	}))
	server.Handle("GET "+reportPath, api.RightRead, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		api.WriteJSON(writer, c.buildReport(new(c.config.GetLocalFigures())))
	}))
}

// Close closes the idle connections to other nodes.
func (c *Console) Close() { c.transport.CloseIdleConnections() }

func serveAsset(writer http.ResponseWriter, request *http.Request) {
	name := request.URL.Path
	if name == "/" {
		name = "/assets/index.html"
	}
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("Referrer-Policy", "same-origin")
	writer.Header().Set("Cache-Control", "no-cache")
	http.ServeFileFS(writer, request, assets, name)
}
