package certificates

// Every step replaces files atomically, and leaves certificates that nodes with
// the files of the previous step accept. Nodes can thus receive them in any order.

import (
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// RenewCertificates extends the authority, and signs every node certificate in
// its directory again. All keys and names stay. It returns the changed paths.
func (a *Authority) RenewCertificates() (paths []string, err error) {
	nodes, err := a.readNodeCertificates()
	if err != nil {
		return nil, err
	}
	// An authority of another origin may have constraints that a copy would lose.
	if current := a.keyPair.Leaf; current.Subject.CommonName == authorityCommonName {
		encoded, err := a.signAgain(current, authorityLifetime)
		if err != nil {
			return nil, err
		}
		if err := a.writeBundle(slices.Concat(encoded, encodeCertificates(a.listFormerAuthorities()...))); err != nil {
			return nil, err
		}
		paths = append(paths, a.getPath(certificateSuffix))
	}
	for _, node := range nodes {
		encoded, err := a.signAgain(node.certificate, nodeLifetime)
		if err == nil {
			err = durablefs.ReplaceFile(node.path, encoded, certificateMode)
		}
		if err != nil {
			return paths, fmt.Errorf("renew %s: %w", node.path, err)
		}
		paths = append(paths, node.path)
	}
	return paths, nil
}

func (a *Authority) signAgain(certificate *x509.Certificate, lifetime time.Duration) ([]byte, error) {
	template, validity := *certificate, newTemplate("", lifetime)
	template.SerialNumber, template.AuthorityKeyId, template.SignatureAlgorithm = nil, nil, x509.UnknownSignatureAlgorithm
	template.NotBefore, template.NotAfter = validity.NotBefore, validity.NotAfter
	return signCertificate(&template, certificate.PublicKey, &a.keyPair)
}

// RotateAuthority creates a new authority, which signs from now on. The former
// ones stay in the certificate file until RetireAuthorities.
func (a *Authority) RotateAuthority() (paths []string, err error) {
	certificate, key, err := generateKeyPair(newAuthorityTemplate(), nil)
	if err != nil {
		return nil, err
	}
	// After a crash between the writes, the old key still has its certificate.
	if err := a.writeBundle(slices.Concat(certificate, encodeCertificates(a.bundle...))); err != nil {
		return nil, err
	}
	return []string{a.getPath(certificateSuffix), a.getPath(keySuffix)}, durablefs.ReplaceFile(a.getPath(keySuffix), key, keyMode)
}

// RetireAuthorities removes all authorities but the signing one. It fails while a node certificate depends on another.
func (a *Authority) RetireAuthorities() (paths []string, err error) {
	nodes, err := a.readNodeCertificates()
	if err != nil {
		return nil, err
	}
	for _, node := range nodes {
		if node.certificate.CheckSignatureFrom(a.keyPair.Leaf) != nil {
			return nil, fmt.Errorf("%s is signed by a former authority; run `tagstore certs --renew` and install the result first", node.path)
		}
	}
	return []string{a.getPath(certificateSuffix)}, a.writeBundle(encodeCertificates(a.keyPair.Leaf))
}

func (a *Authority) listFormerAuthorities() []*x509.Certificate {
	return slices.DeleteFunc(slices.Clone(a.bundle), a.keyPair.Leaf.Equal)
}

func (a *Authority) writeBundle(content []byte) error {
	return durablefs.ReplaceFile(a.getPath(certificateSuffix), content, certificateMode)
}

type nodeCertificate struct {
	path        string
	certificate *x509.Certificate
}

// readNodeCertificates skips the certificates of unrelated authorities, to which a new signature would give access.
func (a *Authority) readNodeCertificates() (nodes []nodeCertificate, err error) {
	entries, err := os.ReadDir(a.directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), certificateSuffix) {
			continue
		}
		path := filepath.Join(a.directory, entry.Name())
		chain, err := readCertificates(path)
		if err != nil {
			return nil, err
		}
		if !chain[0].IsCA && slices.ContainsFunc(a.bundle, func(authority *x509.Certificate) bool { return chain[0].CheckSignatureFrom(authority) == nil }) {
			nodes = append(nodes, nodeCertificate{path, chain[0]})
		}
	}
	return nodes, nil
}
