package certificates

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachRenewalStepIsCompatibleWithThePreviousOne(t *testing.T) {
	directory := t.TempDir()
	authority, err := OpenAuthority(directory)
	require.NoError(t, err)
	require.NoError(t, authority.IssueNodeCertificate([]string{"db1", "127.0.0.1"}))
	files := Files{filepath.Join(directory, "db1.crt"), filepath.Join(directory, "db1.key"), filepath.Join(directory, "ca.crt")}
	previous, err := Load(files)
	require.NoError(t, err)
	original := previous
	runStep := func(step func(*Authority) ([]string, error)) error {
		authority, err := LoadAuthority(directory)
		require.NoError(t, err)
		if _, err := step(authority); err != nil {
			return err
		}
		next, err := Load(files)
		require.NoError(t, err)
		require.False(t, next.Equal(previous))
		for _, mixed := range []*Loaded{next, {chain: next.chain, PeerTLS: previous.PeerTLS}, {chain: previous.chain, PeerTLS: next.PeerTLS}} {
			require.NoError(t, mixed.Verify("127.0.0.1", time.Now()))
		}
		previous = next
		return nil
	}
	require.NoError(t, runStep((*Authority).RenewCertificates))
	require.NoError(t, runStep((*Authority).RotateAuthority))
	require.ErrorContains(t, runStep((*Authority).RetireAuthorities), "db1.crt is signed by a former authority")
	require.NoError(t, runStep((*Authority).RenewCertificates))
	require.True(t, previous.TrustsAuthoritiesOf(original))
	require.NoError(t, runStep((*Authority).RetireAuthorities))
	require.False(t, previous.TrustsAuthoritiesOf(original))

	content, err := os.ReadFile(files.Authority)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(files.Authority, append(content, content[:100]...), 0o600))
	_, err = Load(files)
	require.ErrorContains(t, err, "incomplete PEM certificate")
}

func TestRenewalIsDueAfterThreeQuartersOrThirtyDaysAhead(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Now()
	for _, test := range []struct {
		age, remaining time.Duration
		expected       bool
	}{{700 * day, 31 * day, false}, {700 * day, 29 * day, true}, {2 * day, day, false}, {4 * day, day, true}, {day, -time.Second, true}} {
		require.Equal(t, test.expected, IsDueForRenewal(&x509.Certificate{NotBefore: now.Add(-test.age), NotAfter: now.Add(test.remaining)}, now), test)
	}
}
