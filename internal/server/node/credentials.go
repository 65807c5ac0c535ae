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
	"github.com/wildgate/tagstore/internal/cluster/transport"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/certificates"
)

// certificatePollInterval separates the checks of the TLS files. Without
// them, a renewal that nobody signals would not prevent the expiry.
const certificatePollInterval = 2 * time.Second

// credentials is empty for a node without TLS and tokens.
type credentials struct {
	tls atomic.Pointer[tlsState]
	// initialTokens are those of the start. Reloaded ones go to replaceTokens.
	initialTokens []api.Token
	replaceTokens func([]api.Token) error
	// problems is replaced after each reload.
	problems atomic.Pointer[[]dcb.Problem]

	// mutex serializes reloads, and guards the remaining fields.
	mutex                 sync.Mutex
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

func (n *Node) usesTLS() bool { return n.config.TLSCertificateFile != "" }

// loadCredentials accepts a certificate that peers would refuse, and reports it
// as a problem. The node then recovers by itself when the file is replaced.
func (n *Node) loadCredentials() (err error) {
	n.credentials.problems.Store(new([]dcb.Problem))
	if n.credentials.initialTokens, err = n.readTokens(); err != nil || !n.usesTLS() {
		return err
	}
	loaded, err := n.readCertificates()
	if err == nil {
		n.credentials.tls.Store(newTLSState(loaded))
	}
	return err
}

func (n *Node) readTokens() ([]api.Token, error) {
	if n.config.TokensFile == "" {
		return nil, nil
	}
	tokens, err := loadTokens(n.config.TokensFile)
	if err != nil {
		return nil, fmt.Errorf("tokens-file %s: %w", n.config.TokensFile, err)
	}
	return tokens, nil
}

func (n *Node) readCertificates() (*certificates.Loaded, error) {
	return certificates.Load(certificates.Files{Certificate: n.config.TLSCertificateFile, Key: n.config.TLSKeyFile, Authority: n.config.TLSAuthorityFile})
}

// newClientTLS returns the configuration of the client listeners, or nil. It authenticates the node only.
func (n *Node) newClientTLS() *tls.Config {
	if !n.usesTLS() {
		return nil
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &n.credentials.tls.Load().KeyPair, nil },
	}
}

// newConsoleTLS returns the configuration with which the console dials other nodes, or nil.
func (n *Node) newConsoleTLS() *tls.Config {
	if !n.usesTLS() {
		return nil
	}
	config := &tls.Config{MinVersion: tls.VersionTLS13}
	transport.AcceptAnyPeer(config, func() *x509.CertPool { return n.credentials.tls.Load().PeerTLS.RootCAs })
	return config
}

// newPeerTLS returns transport.Config.TLS.
func (n *Node) newPeerTLS() func() (*tls.Config, context.Context) {
	if !n.usesTLS() {
		return nil
	}
	return func() (*tls.Config, context.Context) {
		state := n.credentials.tls.Load()
		return state.PeerTLS, state.trust
	}
}

// watchCertificates reloads the TLS files until the node stops. Tokens wait for
// ReloadCredentials, because a partly written list of them can be valid.
func (n *Node) watchCertificates() {
	if !n.usesTLS() {
		return
	}
	checkFiles := func() {
		n.credentials.mutex.Lock()
		defer n.credentials.mutex.Unlock()
		n.credentials.tlsError = n.reloadCertificates()
		n.updateCredentialProblems()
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
	n.addCleanup(func() {
		cancel()
		watcher.Wait()
	})
}

// ReloadCredentials reads the TLS files and the tokens again. If either fails,
// the node keeps its previous content, and reports a problem until a reload succeeds.
func (n *Node) ReloadCredentials() {
	c := &n.credentials
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if n.usesTLS() {
		c.tlsError = n.reloadCertificates()
	}
	var tokens []api.Token
	if tokens, c.tokensError = n.readTokens(); len(tokens) > 0 {
		if c.tokensError = c.replaceTokens(tokens); c.tokensError == nil {
			n.config.Logger.Info("reloaded the tokens", "count", len(tokens))
		}
	}
	c.warningTime = time.Time{}
	n.updateCredentialProblems()
}

func (n *Node) reloadCertificates() error {
	current := n.credentials.tls.Load()
	loaded, err := n.readCertificates()
	if err != nil || loaded.Equal(current.Loaded) {
		return err
	}
	if err := n.verifyCertificate(loaded); err != nil && n.verifyCertificate(current.Loaded) == nil {
		return fmt.Errorf("tls-cert and tls-ca: %w", err)
	}
	if loaded.TrustsAuthoritiesOf(current.Loaded) {
		n.credentials.tls.Store(&tlsState{loaded, current.trust, current.endTrust})
	} else {
		n.credentials.tls.Store(newTLSState(loaded))
		current.endTrust()
	}
	n.config.Logger.Info("reloaded the certificates", "node_expiry", loaded.GetNodeCertificate().NotAfter, "authority_expiry", loaded.GetAuthority().NotAfter)
	return nil
}

func (n *Node) verifyCertificate(loaded *certificates.Loaded) error {
	host, _, _ := net.SplitHostPort(string(n.info.ID)) // openListeners has built it.
	return loaded.Verify(host, time.Now())
}
