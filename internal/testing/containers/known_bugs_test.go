//go:build linux

package containers

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// No pod runs: the test sets their status. --no-hooks stands for an eviction that follows the pre-upgrade hook.
func TestKnownBugUpgradeStopsAPodWhileAnEvictedOneIsDown(t *testing.T) {
	const timeout, pollInterval = 2 * time.Minute, 50 * time.Millisecond
	api := startControlPlane(t, newEngineWithoutImage(t).rootsDirectory)
	upgradeRelease := func(image string) {
		require.NoError(t, api.runHelm("upgrade", "--install", "tagstore", chartPath, "--no-hooks", "--set=image="+image))
	}
	upgradeRelease("tagstore:1")
	for name, readiness := range map[string]string{"tagstore-0": "False", "tagstore-1": "True", "tagstore-2": "True"} {
		status := json.RawMessage(fmt.Sprintf(`{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": %q, "lastTransitionTime": "2020-01-01T00:00:00Z"}]}}`, readiness))
		require.Eventually(t, func() bool {
			var current pod
			path := namespacePath + "/pods/" + name
			return api.sendRequest("GET", path, nil, &current) == nil && current.Spec.NodeName != "" && api.sendRequest("PATCH", path+"/status", status, nil) == nil
		}, timeout, pollInterval)
	}

	upgradeRelease("tagstore:2")
	var checkError error
	for deadline := time.Now().Add(timeout); checkError == nil && time.Now().Before(deadline); time.Sleep(pollInterval) {
		var current pod
		if api.sendRequest("GET", namespacePath+"/pods/tagstore-2", nil, &current) == nil && current.Metadata.DeletionTimestamp != "" {
			checkError = errors.New("tagstore-2 is stopped while tagstore-0 is down")
		}
	}
	knownbug.Expect(t, "is stopped while tagstore-0 is down", checkError)
}
