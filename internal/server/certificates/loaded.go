package certificates

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

// A certificate is due for renewal in the last 1/renewalDivisor of its
// lifetime, or for maxRenewalPeriod if that is shorter. Tools that renew
// short-lived certificates do so at a third, and thus cause no warning.
const (
	renewalDivisor   = 4
	maxRenewalPeriod = 30 * 24 * time.Hour
)

// Files are the paths of a node's PEM files.
type Files struct{ Certificate, Key, Authority string }

// Loaded is the immutable content of Files.
type Loaded struct {
	KeyPair tls.Certificate
	// PeerTLS authenticates both ends of a connection.
	PeerTLS *tls.Config
	// chain starts with the node's certificate.
	chain, authorities []*x509.Certificate
}

// Load parses files. Errors name a file by its flag.
func Load(files Files) (loaded *Loaded, err error) {
	loaded = &Loaded{}
	if loaded.KeyPair, err = tls.LoadX509KeyPair(files.Certificate, files.Key); err != nil {
		return nil, fmt.Errorf("tls-cert and tls-key: %w", err)
	}
	if loaded.chain, err = x509.ParseCertificates(slices.Concat(loaded.KeyPair.Certificate...)); err != nil {
		return nil, fmt.Errorf("tls-cert: %w", err)
	}
	if loaded.authorities, err = readCertificates(files.Authority); err != nil {
		return nil, fmt.Errorf("tls-ca: %w", err)
	}
	pool := newPool(loaded.authorities)
	loaded.PeerTLS = &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{loaded.KeyPair},
		RootCAs:      pool,
		ClientCAs:    pool,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
	return loaded, nil
}

// readCertificates fails for a damaged or incomplete certificate, which package pem skips.
func readCertificates(path string) (certificates []*x509.Certificate, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != certificateBlockType {
			continue
		}
		parsed, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		certificates = append(certificates, parsed)
	}
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%s contains no PEM certificate", path)
	}
	if bytes.Count(content, []byte("-----BEGIN "+certificateBlockType+"-----")) != len(certificates) {
		return nil, fmt.Errorf("%s contains an incomplete PEM certificate", path)
	}
	return certificates, nil
}

func newPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

// Equal reports whether both hold the same certificates, and thus the same key.
func (l *Loaded) Equal(other *Loaded) bool {
	return slices.EqualFunc(l.chain, other.chain, (*x509.Certificate).Equal) && slices.EqualFunc(l.authorities, other.authorities, (*x509.Certificate).Equal)
}

// TrustsAuthoritiesOf reports whether l has the key of every authority of other.
func (l *Loaded) TrustsAuthoritiesOf(other *Loaded) bool {
	for _, former := range other.authorities {
		if !slices.ContainsFunc(l.authorities, func(current *x509.Certificate) bool {
			return bytes.Equal(current.RawSubjectPublicKeyInfo, former.RawSubjectPublicKeyInfo)
		}) {
			return false
		}
	}
	return true
}

// Verify returns the reason why a peer with the same authorities would refuse the certificate of host.
func (l *Loaded) Verify(host string, now time.Time) error {
	options := x509.VerifyOptions{DNSName: host, CurrentTime: now, Roots: l.PeerTLS.RootCAs, Intermediates: newPool(l.chain[1:])}
	if _, err := l.chain[0].Verify(options); err != nil {
		return err
	}
	options.KeyUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if _, err := l.chain[0].Verify(options); err != nil {
		return errors.New("the certificate does not allow client authentication, which peers require")
	}
	return nil
}

// GetNodeCertificate returns the certificate that expires first among the node's own and its intermediates.
func (l *Loaded) GetNodeCertificate() *x509.Certificate {
	return slices.MinFunc(l.chain, compareExpiry)
}

// GetAuthority returns the authority that signed the node's certificate, or any
// if none did. Among several, it returns the one that expires last.
func (l *Loaded) GetAuthority() *x509.Certificate {
	signers := slices.DeleteFunc(slices.Clone(l.authorities), func(authority *x509.Certificate) bool {
		return l.chain[len(l.chain)-1].CheckSignatureFrom(authority) != nil
	})
	if len(signers) == 0 {
		signers = l.authorities
	}
	return slices.MaxFunc(signers, compareExpiry)
}

func compareExpiry(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }

// IsDueForRenewal reports whether certificate has expired or is about to.
func IsDueForRenewal(certificate *x509.Certificate, now time.Time) bool {
	return certificate.NotAfter.Sub(now) < min(certificate.NotAfter.Sub(certificate.NotBefore)/renewalDivisor, maxRenewalPeriod)
}
