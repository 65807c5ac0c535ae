package node

import (
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/certificates"
)

// warningInterval separates the log records of an unchanged problem.
const warningInterval = time.Hour

// listProblems does not block. The caller must not modify the result.
func (c *credentials) listProblems() []dcb.Problem { return *c.problems.Load() }

func (c *credentials) updateProblems() {
	problems := c.listCertificateProblems()
	if c.tlsError != nil {
		problems = append(problems, dcb.Problem{
			Description: fmt.Sprintf("it cannot reload its certificates and keeps the previous ones: %v", c.tlsError),
			Action:      "correct the files before it restarts; it loads them within seconds",
		})
	}
	if c.tokensError != nil {
		problems = append(problems, dcb.Problem{
			Description: fmt.Sprintf("it cannot reload its tokens and keeps the previous ones: %v", c.tokensError),
			Action:      "correct the file, and send it SIGHUP again",
		})
	}
	// A description may contain the current time, so only actions are compared.
	isUnchanged := slices.EqualFunc(problems, *c.problems.Swap(&problems), func(a, b dcb.Problem) bool { return a.Action == b.Action })
	if isUnchanged && time.Since(c.warningTime) < warningInterval {
		return
	}
	c.warningTime = time.Now()
	for _, problem := range problems {
		c.config.Logger.Warn("this node has a problem with its credentials", "problem", problem.Description, "action", problem.Action)
	}
}

func (c *credentials) listCertificateProblems() (problems []dcb.Problem) {
	state, now := c.tls.Load(), time.Now()
	if state == nil {
		return nil
	}
	checkExpiry := func(certificate *x509.Certificate, name, action string) {
		if !certificates.IsDueForRenewal(certificate, now) {
			return
		}
		verb := "expires"
		if now.After(certificate.NotAfter) {
			verb, action = "expired", "new connections to it fail; "+action
		}
		problems = append(problems, dcb.Problem{
			Description: fmt.Sprintf("its %s %s at %s", name, verb, certificate.NotAfter.UTC().Format(time.RFC3339)),
			Action:      action,
		})
	}
	checkExpiry(state.GetNodeCertificate(), "certificate", "run `tagstore certs --renew`, and replace its tls-cert file; it needs no restart")
	checkExpiry(state.GetAuthority(), "certificate authority", "run `tagstore certs --renew`, and replace ca.crt on each node and client; nodes need no restart")
	if err := c.verifyCertificate(state.Loaded); err != nil && len(problems) == 0 {
		problems = append(problems, dcb.Problem{
			Description: fmt.Sprintf("peers cannot accept its certificate: %v", err),
			Action:      "install a certificate that tls-ca signs and that names the host of advertise-address, and check the clock",
		})
	}
	return problems
}

func (c *credentials) collectMetrics(sink metricSink) {
	state := c.tls.Load()
	if state == nil {
		return
	}
	for name, certificate := range map[string]*x509.Certificate{"node": state.GetNodeCertificate(), "authority": state.GetAuthority()} {
		sink.addMetric(prometheus.GaugeValue, "certificate_expiry_timestamp_seconds", "Unix time at which a certificate in use expires.",
			prometheus.Labels{"certificate": name}, float64(certificate.NotAfter.Unix()))
	}
}
