//go:build linux

package containers

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
)

func TestComposeFileFormsACluster(t *testing.T) {
	rendered, err := newToolCommand("docker-compose", "--file", repositoryRoot+"/deploy/compose.yaml", "config", "--format", "json").Output()
	require.NoError(t, err)
	var project struct {
		Services map[string]struct {
			Command     []string
			Environment map[string]string
			Volumes     []struct{ Source, Target string }
		}
	}
	require.NoError(t, json.Unmarshal(rendered, &project))
	e := newEngine(t)
	startService := func(name string) *container {
		service, mounts := project.Services[name], map[string]string{}
		var environment []string
		for variable, value := range service.Environment {
			environment = append(environment, variable+"="+value)
		}
		for _, volume := range service.Volumes {
			mounts[volume.Target], err = e.openVolume(volume.Source)
			require.NoError(t, err)
		}
		started, err := e.startContainer(name, service.Command, environment, mounts)
		require.NoError(t, err)
		return started
	}
	var hosts []string
	for _, name := range []string{"db1", "db2", "db3"} {
		hosts = append(hosts, startService(name).address+" "+name)
	}
	require.NoError(t, e.setHosts(hosts))
	// Each further `docker compose up` runs init again.
	for range 2 {
		job := startService("init")
		<-job.exited
		require.Zero(t, job.command.ProcessState.ExitCode())
	}

	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		store, err := client.Connect(t.Context(), client.Config{Endpoints: []string{"db1:7401"}, DisableDiscovery: true})
		require.NoError(attempt, err)
		defer store.Close()
		_, err = store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Started"}}})
		require.NoError(attempt, err)
		status, err := store.Status(t.Context())
		require.NoError(attempt, err)
		require.True(attempt, status.Redundant, "problems: %v", status.Problems)
	}, time.Minute, 200*time.Millisecond)
}
