// Package certificates creates a cluster's certificate authority and node certificates.
package certificates

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// A certificate called name is stored as name.crt and name.key.
const (
	AuthorityName     = "ca"
	certificateSuffix = ".crt"
	keySuffix         = ".key"
)

const (
	authorityLifetime = 10 * 365 * 24 * time.Hour
	nodeLifetime      = 2 * 365 * 24 * time.Hour
	// maxClockSkew backdates certificates for machines whose clocks are behind.
	maxClockSkew = time.Hour
)

var hostNamePattern = regexp.MustCompile(`^\w[\w.-]*$`)

// Authority signs node certificates.
type Authority struct {
	directory string
	keyPair   tls.Certificate
}

// OpenAuthority loads the authority in directory, or creates one if there is none.
func OpenAuthority(directory string) (*Authority, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, AuthorityName)
	if _, err := os.Stat(path + certificateSuffix); errors.Is(err, fs.ErrNotExist) {
		template := newTemplate("tagstore authority", authorityLifetime)
		template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
		if err := writeKeyPair(path, template, nil); err != nil {
			return nil, err
		}
	}
	keyPair, err := tls.LoadX509KeyPair(path+certificateSuffix, path+keySuffix)
	if err != nil {
		return nil, fmt.Errorf("load the authority in %s: %w", directory, err)
	}
	return &Authority{directory: directory, keyPair: keyPair}, nil
}

// IssueNodeCertificate writes a certificate for hosts, which are DNS names or
// IP addresses. The files are named after hosts[0]. If they exist, the error
// wraps fs.ErrExist.
func (a *Authority) IssueNodeCertificate(hosts []string) error {
	template := newTemplate(hosts[0], nodeLifetime)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, host := range hosts {
		switch address := net.ParseIP(host); {
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case !hostNamePattern.MatchString(host) || strings.EqualFold(host, AuthorityName):
			return fmt.Errorf("host %q must be an IP address or a DNS name other than %q, without a port", host, AuthorityName)
		default:
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return writeKeyPair(filepath.Join(a.directory, hosts[0]), template, &a.keyPair)
}

func newTemplate(name string, lifetime time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotBefore: now.Add(-maxClockSkew), NotAfter: now.Add(lifetime), BasicConstraintsValid: true}
}

// writeKeyPair self-signs template if signer is nil.
func writeKeyPair(path string, template *x509.Certificate, signer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := CreateFile(path+keySuffix, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600); err != nil {
		return err
	}
	return CreateFile(path+certificateSuffix, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644)
}

// CreateFile writes a new file. It never overwrites one, which may hold a secret in use.
func CreateFile(path string, content []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}
