package node

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"os"

	"go.yaml.in/yaml/v3"

	"github.com/wildgate/tagstore/internal/server/api"
)

// minSecretLength keeps secrets out of reach of online guessing.
const minSecretLength = 16

// credentials is empty for a node without TLS and tokens.
type credentials struct {
	// clientTLS authenticates the node only; peerTLS authenticates both ends.
	clientTLS, peerTLS *tls.Config
	tokens             []api.Token
}

// TokenEntry is one element of the YAML list in Config.TokensFile.
type TokenEntry struct {
	Name   string `yaml:"name"`
	Secret string `yaml:"secret"`
	// Rights is a comma-separated subset of read, append and admin.
	Rights string `yaml:"rights"`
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

func loadTokens(path string) ([]api.Token, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := yaml.NewDecoder(file)
	decoder.KnownFields(true)
	var entries []TokenEntry
	if err := decoder.Decode(&entries); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	// An empty list would turn authentication off.
	if len(entries) == 0 {
		return nil, errors.New("the file lists no token")
	}
	tokens := make([]api.Token, len(entries))
	for index, entry := range entries {
		if entry.Name == "" || len(entry.Secret) < minSecretLength {
			return nil, fmt.Errorf("token %d needs a name and a secret of at least %d characters", index+1, minSecretLength)
		}
		rights, err := api.ParseRights(entry.Rights)
		if err != nil {
			return nil, fmt.Errorf("token %q: %w", entry.Name, err)
		}
		tokens[index] = api.Token{Name: entry.Name, Secret: entry.Secret, Rights: rights}
	}
	return tokens, nil
}
