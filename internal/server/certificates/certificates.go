// Package certificates creates, renews and loads a cluster's certificate authority and node certificates.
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

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// A certificate called name is stored as name.crt and name.key.
const (
	AuthorityName        = "ca"
	certificateSuffix    = ".crt"
	keySuffix            = ".key"
	certificateMode      = 0o644
	keyMode              = 0o600
	certificateBlockType = "CERTIFICATE"
)

const (
	authorityCommonName = "tagstore authority"
	authorityLifetime   = 10 * 365 * 24 * time.Hour
	nodeLifetime        = 2 * 365 * 24 * time.Hour
	// maxClockSkew backdates certificates for machines whose clocks are behind.
	maxClockSkew = time.Hour
)

var hostNamePattern = regexp.MustCompile(`^\w[\w.-]*$`)

// Authority signs node certificates.
type Authority struct {
	directory string
	keyPair   tls.Certificate
	// bundle is the content of the certificate file: keyPair.Leaf, and during a rotation its predecessors.
	bundle []*x509.Certificate
}

// OpenAuthority loads the authority in directory, or creates one if there is none.
func OpenAuthority(directory string) (*Authority, error) {
	// The directory has keys, so its mode is stricter than that of a data directory.
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if err := durablefs.CreateRootDirectory(vfs.Default, directory); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, AuthorityName)
	if _, err := os.Stat(path + certificateSuffix); errors.Is(err, fs.ErrNotExist) {
		if err := writeKeyPair(path, newAuthorityTemplate(), nil); err != nil {
			return nil, err
		}
	}
	return LoadAuthority(directory)
}

// LoadAuthority loads the authority in directory.
func LoadAuthority(directory string) (*Authority, error) {
	a := &Authority{directory: directory}
	key, err := os.ReadFile(a.getPath(keySuffix))
	if err == nil {
		a.bundle, err = readCertificates(a.getPath(certificateSuffix))
	}
	for _, certificate := range a.bundle {
		if a.keyPair, err = tls.X509KeyPair(encodeCertificates(certificate), key); err == nil {
			return a, nil
		}
	}
	return nil, fmt.Errorf("load the authority in %s: %w", directory, err)
}

func (a *Authority) getPath(suffix string) string {
	return filepath.Join(a.directory, AuthorityName+suffix)
}

func newAuthorityTemplate() *x509.Certificate {
	template := newTemplate(authorityCommonName, authorityLifetime)
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	return template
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

func writeKeyPair(path string, template *x509.Certificate, signer *tls.Certificate) error {
	certificate, key, err := generateKeyPair(template, signer)
	if err != nil {
		return err
	}
	keyPath, certificatePath := path+keySuffix, path+certificateSuffix
	if hasContent(certificatePath) && !hasContent(keyPath) {
		return fmt.Errorf("%s is missing or empty, but %s exists; restore the key, or remove both files and repeat the command", keyPath, certificatePath)
	}
	if err := CreateFile(keyPath, key, keyMode); errors.Is(err, fs.ErrExist) && !hasContent(certificatePath) {
		return fmt.Errorf("%s is missing or empty, but %s exists; restore the certificate, or remove both files and repeat the command", certificatePath, keyPath)
	} else if err != nil {
		return err
	}
	if err := CreateFile(certificatePath, certificate, certificateMode); err != nil {
		// The new key matches no certificate.
		return errors.Join(err, os.Remove(keyPath))
	}
	return nil
}

func hasContent(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Size() > 0
}

// generateKeyPair returns PEM. It self-signs template if signer is nil.
func generateKeyPair(template *x509.Certificate, signer *tls.Certificate) (certificate, encodedKey []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	if certificate, err = signCertificate(template, key.Public(), signer); err != nil {
		return nil, nil, err
	}
	encodedKey, err = x509.MarshalPKCS8PrivateKey(key)
	return certificate, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), err
}

func signCertificate(template *x509.Certificate, publicKey any, signer *tls.Certificate) ([]byte, error) {
	raw, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, publicKey, signer.PrivateKey)
	return encodeCertificates(&x509.Certificate{Raw: raw}), err
}

func encodeCertificates(certificates ...*x509.Certificate) (encoded []byte) {
	for _, certificate := range certificates {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certificate.Raw})...)
	}
	return encoded
}

// CreateFile durably writes a new file. It never overwrites one, which may hold a secret in use.
func CreateFile(path string, content []byte, mode fs.FileMode) error {
	err := durablefs.CreateFile(path, content, mode)
	if errors.Is(err, fs.ErrExist) && !hasContent(path) {
		return fmt.Errorf("%s is empty; remove it and repeat the command", path)
	}
	return err
}
