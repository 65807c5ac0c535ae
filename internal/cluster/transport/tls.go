package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
)

// getTLSConfig returns the configuration for a connection that ends with ctx, and calls cancel if its trust ends first.
func (t *Transport) getTLSConfig(ctx context.Context, cancel context.CancelFunc) *tls.Config {
	config, trust := t.config.TLS()
	stopWatching := context.AfterFunc(trust, cancel)
	context.AfterFunc(ctx, func() { stopWatching() })
	return config
}

// AcceptAnyPeer makes a dialer's config verify the authority but not the host
// name, as the accepting end of every peer connection does.
func AcceptAnyPeer(config *tls.Config, getAuthorities func() *x509.CertPool) {
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		options := x509.VerifyOptions{Roots: getAuthorities(), Intermediates: x509.NewCertPool()}
		for _, intermediate := range state.PeerCertificates[1:] {
			options.Intermediates.AddCert(intermediate)
		}
		_, err := state.PeerCertificates[0].Verify(options)
		return err
	}
}
