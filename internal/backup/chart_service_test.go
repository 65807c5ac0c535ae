package backup

import (
	"net/http"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPodOfTheChartStaysReadyDuringARestore(t *testing.T) {
	template, err := os.ReadFile("../../deploy/helm/tagstore/templates/statefulset.yaml")
	require.NoError(t, err)
	probePath := string(regexp.MustCompile(`readinessProbe:\s+httpGet: { path: "?([^",]+)`).FindSubmatch(template)[1])
	target := startRestartableNode(t)
	restoreTestBackup(t, target.Store, writeBackupOf(t, []*storedAppend{newStoredAppend(1, "key-1", "Sold")}), RestoreOptions{StaysOffline: true})
	require.Contains(t, target.postRequest("read", `{}`, nil), "a restore or import has not finished")

	passesProbe := func(path string) bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+target.running.Info().HTTPAddress+path, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode == http.StatusOK
	}
	require.Eventually(t, func() bool { return passesProbe(probePath) }, time.Minute, 10*time.Millisecond)
	require.False(t, passesProbe("/readyz"))
}
