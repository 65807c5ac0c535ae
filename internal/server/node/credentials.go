package node

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"

	"github.com/wildgate/tagstore/internal/server/api"
)

// credentials is empty for a node without TLS and tokens.
type credentials struct {
	// clientTLS authenticates the node only; peerTLS authenticates both ends.
	clientTLS, peerTLS *tls.Config
	tokens             []api.Token
}

func (n *Node) loadCredentials() (err error) {
	if path := n.config.TokensFile; path != "" {
		if n.credentials.tokens, err = loadTokens(path); err != nil {
			return fmt.Errorf("tokens-file %s: %w", path, err)
		}
	}
	if n.config.TLSCertificateFile == "" {
		return nil
	}
	certificate, err := tls.LoadX509KeyPair(n.config.TLSCertificateFile, n.config.TLSKeyFile)
	if err != nil {
		return fmt.Errorf("tls-cert and tls-key: %w", err)
	}
	content, err := os.ReadFile(n.config.TLSAuthorityFile)
	if err != nil {
		return fmt.Errorf("tls-ca: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(content) {
		return fmt.Errorf("tls-ca: %s contains no PEM certificate", n.config.TLSAuthorityFile)
	}
	n.credentials.clientTLS = &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{certificate}}
	n.credentials.peerTLS = &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		RootCAs:      authorities,
		ClientCAs:    authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
	return nil
}
