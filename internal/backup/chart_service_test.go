package backup

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// The readiness probe of the Helm chart is /readyz.
func TestKnownBugClientServiceHasNoPodDuringARestore(t *testing.T) {
	services, err := os.ReadFile("../../deploy/helm/tagstore/templates/services.yaml")
	require.NoError(t, err)
	_, clientService, exists := strings.Cut(string(services), "---")
	require.True(t, exists)
	target := startRestartableNode(t)
	restoreTestBackup(t, target.Store, writeBackupOf(t, []*storedAppend{newStoredAppend(1, "key-1", "Sold")}), RestoreOptions{StaysOffline: true})
	require.Contains(t, target.postRequest("read", `{}`, nil), "a restore or import has not finished")

	var checkError error
	if !target.running.IsReady() && !strings.Contains(clientService, "publishNotReadyAddresses: true") {
		checkError = errors.New("the Service omits the node that the restore needs")
	}
	knownbug.Expect(t, "the Service omits the node", checkError)
}
