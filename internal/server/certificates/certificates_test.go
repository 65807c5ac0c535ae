package certificates

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIncompleteFilesDoNotCountAsIssued(t *testing.T) {
	directory := t.TempDir()
	authority, err := OpenAuthority(directory)
	require.NoError(t, err)
	hosts, path := []string{"node"}, filepath.Join(directory, "node")
	requireFailure := func(err error, name string) {
		require.ErrorContains(t, err, name)
		require.NotErrorIs(t, err, fs.ErrExist)
	}
	require.NoError(t, authority.IssueNodeCertificate(hosts))
	require.ErrorIs(t, authority.IssueNodeCertificate(hosts), fs.ErrExist)
	require.NoError(t, os.Remove(path+certificateSuffix))
	requireFailure(authority.IssueNodeCertificate(hosts), "node.crt")
	require.NoError(t, os.Truncate(path+keySuffix, 0))
	requireFailure(CreateFile(path+keySuffix, []byte("key"), keyMode), "node.key")
}

func TestCertificateWithoutItsKeyDoesNotCountAsIssued(t *testing.T) {
	directory := t.TempDir()
	authority, err := OpenAuthority(directory)
	require.NoError(t, err)
	hosts, path := []string{"node"}, filepath.Join(directory, "node")
	require.NoError(t, authority.IssueNodeCertificate(hosts))
	require.NoError(t, os.Remove(path+keySuffix))
	err = authority.IssueNodeCertificate(hosts)
	require.NotErrorIs(t, err, fs.ErrExist)
	require.ErrorContains(t, err, "node.key is missing")
	require.NoFileExists(t, path+keySuffix)
	require.FileExists(t, path+certificateSuffix)
}
