package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/transport"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/certificates"
)

// certificatePollInterval separates the checks of the TLS files. Without
// them, a renewal that nobody signals would not prevent the expiry.
const certificatePollInterval = 2 * time.Second

// credentials loads and reloads the TLS files and the tokens, each of which may be absent.
type credentials struct {
	config *Config
	// getClusterBindings returns those of the map. getClusterVersion is set by bindInitialTokens.
	getClusterBindings func() protocol.TokenBindings
	getClusterVersion  func() protocol.ClusterVersion
	// node, replaceTokens and offerBindings are set by startReloading.
	node          protocol.NodeID
	replaceTokens func([]api.Token)
	offerBindings func(protocol.TokenBindings)

	tls atomic.Pointer[tlsState]
	// initialTokens are those of the start. Reloaded ones go to replaceTokens.
	initialTokens []api.Token
	// acceptedTokens are those in use, once the data directory is open.
	acceptedTokens atomic.Pointer[[]api.Token]
	// problems is replaced after each reload.
	problems atomic.Pointer[[]dcb.Problem]

	// mutex serializes reloads, and guards the remaining fields.
	mutex                 sync.Mutex
	namespaces            *tokenNamespaces
	tlsError, tokensError error
	warningTime           time.Time
}

type tlsState struct {
	*certificates.Loaded
	// trust lasts across reloads until one removes an authority.
	trust    context.Context
	endTrust context.CancelFunc
}

func newTLSState(loaded *certificates.Loaded) *tlsState {
	state := &tlsState{Loaded: loaded}
	state.trust, state.endTrust = context.WithCancel(context.Background())
	return state
}

func (c *credentials) usesTLS() bool { return c.config.TLSCertificateFile != "" }

// loadFiles accepts a certificate that peers would refuse, and reports it
// as a problem. The node then recovers by itself when the file is replaced.
func (c *credentials) loadFiles() (err error) {
	c.problems.Store(new([]dcb.Problem))
	if previous := c.config.previousCredentials; previous != nil {
		c.config.previousCredentials = nil
		c.inheritCredentials(previous)
		return nil
	}
	if c.initialTokens, err = c.readTokens(); err != nil || !c.usesTLS() {
		return err
	}
	loaded, err := c.readCertificates()
	if err == nil {
		c.tls.Store(newTLSState(loaded))
	}
	return err
}

// inheritCredentials takes what a stopped node of this process had accepted, since the files may be invalid or partly written.
func (c *credentials) inheritCredentials(previous *credentials) {
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	c.initialTokens, c.namespaces, c.tlsError, c.tokensError = *previous.acceptedTokens.Load(), previous.namespaces, previous.tlsError, previous.tokensError
	c.tls.Store(previous.tls.Load())
	c.problems.Store(previous.problems.Load())
}

func (c *credentials) readTokens() ([]api.Token, error) {
	if c.config.TokensFile == "" {
		return nil, nil
	}
	tokens, err := loadTokens(c.config.TokensFile)
	if err != nil {
		return nil, fmt.Errorf("tokens-file %s: %w", c.config.TokensFile, err)
	}
	return tokens, nil
}

// bindInitialTokens requires the lock of the data directory, which has the file at path.
func (c *credentials) bindInitialTokens(path string, getClusterVersion func() protocol.ClusterVersion) error {
	if c.getClusterVersion = getClusterVersion; c.namespaces == nil {
		c.namespaces = openTokenNamespaces(path, c.config.Logger)
	}
	if err := c.acceptTokens(c.initialTokens); err != nil {
		return fmt.Errorf("tokens-file %s: %w", c.config.TokensFile, err)
	}
	return nil
}

// acceptTokens refuses tokens if one is known to change the namespace of its secret. The map overrides
// the node's file, which may have a namespace that the node accepted before it joined.
func (c *credentials) acceptTokens(tokens []api.Token) (err error) {
	if c.getClusterVersion() >= protocol.ClusterVersion7 {
		err = checkTokenBindings(c.getClusterBindings(), tokens)
	} else {
		err = c.namespaces.bindTokens(tokens)
	}
	if err == nil {
		c.acceptedTokens.Store(&tokens)
	}
	return err
}

func (c *credentials) readCertificates() (*certificates.Loaded, error) {
	return certificates.Load(certificates.Files{Certificate: c.config.TLSCertificateFile, Key: c.config.TLSKeyFile, Authority: c.config.TLSAuthorityFile})
}

// newClientTLS returns the configuration of the client listeners, or nil. It authenticates the node only.
func (c *credentials) newClientTLS() *tls.Config {
	if !c.usesTLS() {
		return nil
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &c.tls.Load().KeyPair, nil },
	}
}

// newConsoleTLS returns the configuration with which the console dials other nodes, or nil.
func (c *credentials) newConsoleTLS() *tls.Config {
	if !c.usesTLS() {
		return nil
	}
	config := &tls.Config{MinVersion: tls.VersionTLS13}
	transport.AcceptAnyPeer(config, func() *x509.CertPool { return c.tls.Load().PeerTLS.RootCAs })
	return config
}

// newPeerTLS returns transport.Config.TLS.
func (c *credentials) newPeerTLS() func() (*tls.Config, context.Context) {
	if !c.usesTLS() {
		return nil
	}
	return func() (*tls.Config, context.Context) {
		state := c.tls.Load()
		return state.PeerTLS, state.trust
	}
}

// startReloading polls the TLS files until stop is called. Tokens wait for
// ReloadCredentials, because a partly written list of them can be valid.
func (c *credentials) startReloading(node protocol.NodeID, replaceTokens func([]api.Token), offerBindings func(protocol.TokenBindings)) (stop func()) {
	c.node, c.replaceTokens, c.offerBindings = node, replaceTokens, offerBindings
	offerBindings(c.namespaces.listBindings(c.initialTokens))
	if !c.usesTLS() {
		return func() {}
	}
	checkFiles := func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.tlsError = c.reloadCertificates()
		c.updateProblems()
	}
	checkFiles()
	ctx, cancel := context.WithCancel(context.Background())
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ticks := time.Tick(certificatePollInterval); ; checkFiles() {
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
		}
	})
	return func() {
		cancel()
		watcher.Wait()
	}
}

// ReloadCredentials reads the TLS files and the tokens again. If either fails,
// the node keeps its previous content, and reports a problem until a reload succeeds.
func (n *Node) ReloadCredentials() { n.credentials.reloadFiles() }

func (c *credentials) reloadFiles() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.usesTLS() {
		c.tlsError = c.reloadCertificates()
	}
	var tokens []api.Token
	if tokens, c.tokensError = c.readTokens(); len(tokens) > 0 {
		if c.tokensError = c.acceptTokens(tokens); c.tokensError == nil {
			c.offerBindings(c.namespaces.listBindings(tokens))
			c.replaceTokens(tokens)
			c.config.Logger.Info("reloaded the tokens", "count", len(tokens))
		}
	}
	c.warningTime = time.Time{}
	c.updateProblems()
}

func (c *credentials) reloadCertificates() error {
	current := c.tls.Load()
	loaded, err := c.readCertificates()
	if err != nil || loaded.Equal(current.Loaded) {
		return err
	}
	if err := c.verifyCertificate(loaded); err != nil && c.verifyCertificate(current.Loaded) == nil {
		return fmt.Errorf("tls-cert and tls-ca: %w", err)
	}
	if loaded.TrustsAuthoritiesOf(current.Loaded) {
		c.tls.Store(&tlsState{loaded, current.trust, current.endTrust})
	} else {
		c.tls.Store(newTLSState(loaded))
		current.endTrust()
	}
	c.config.Logger.Info("reloaded the certificates", "node_expiry", loaded.GetNodeCertificate().NotAfter, "authority_expiry", loaded.GetAuthority().NotAfter)
	return nil
}

func (c *credentials) verifyCertificate(loaded *certificates.Loaded) error {
	host, _, _ := net.SplitHostPort(string(c.node)) // Node.openListeners has built it.
	return loaded.Verify(host, time.Now())
}
