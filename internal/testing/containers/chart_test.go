//go:build linux

package containers

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
)

const (
	chartPath       = repositoryRoot + "/deploy/helm/tagstore"
	serviceEndpoint = "tagstore." + namespaceName + ".svc.cluster.local:7401"
	writerCount     = 8
	existingSecrets = "tls.existingSecret=own-tls,existingTokensSecret=own-tokens"
)

func TestChartRefusesUnsafeValues(t *testing.T) {
	for value, expected := range map[string]string{
		"image=": "image must name", "replicas=2": "replicas", "replica=5": "replica", "replicas=5": "do not learn their zones",
		"tokens.operator.rights=read": "operator", "tokens.other.secret=text": "rights",
		// Argo CD also renders the chart without access to the cluster.
		"tls.existingSecret=": "set tls.existingSecret", "existingTokensSecret=": "set existingTokensSecret",
		"podMonitor.enabled=true": "set podMonitor.tokenSecret",
	} {
		output, err := newToolCommand("helm", "template", chartPath, "--kube-version=1.34.0", "--set=image=tagstore,"+existingSecrets, "--set="+value).CombinedOutput()
		require.Error(t, err, value)
		require.Contains(t, string(output), expected)
	}
}

func TestChartWithExistingSecretsCreatesNone(t *testing.T) {
	output, err := newToolCommand("helm", "template", chartPath, "--set=image=tagstore,podMonitor.enabled=true,podMonitor.tokenSecret=own-monitor,"+existingSecrets).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NotContains(t, string(output), "kind: Secret")
	require.NotRegexp(t, "release-name-(tls|token)", string(output))
}

// Argo CD runs a pre-upgrade hook before every synchronization, including the first.
func TestChartWithoutClusterAccessHasNoHook(t *testing.T) {
	output, err := newToolCommand("helm", "template", chartPath, "--set=image=tagstore,"+existingSecrets).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "kind: StatefulSet")
	require.NotContains(t, string(output), "helm.sh/hook")
}

func TestChartInstallsUpgradesAndGrowsUnderLoad(t *testing.T) {
	e := newEngine(t)
	api := startControlPlane(t, e.rootsDirectory)
	machines := startKubelet(e, api)
	upgradeRelease := func(values string) error {
		return api.runHelm("upgrade", "--install", "--reset-then-reuse-values", "tagstore", chartPath, "--wait", "--wait-for-jobs", "--timeout=3m", "--set="+values)
	}
	require.NoError(t, upgradeRelease("image=tagstore:1,partitions=8,minReadySeconds=1,hasPodTopologyLabels=true,settings.memory=536870912,settings.preallocate-memory=false"))
	store := connectWithToken(t, api, "application")
	waitUntilRedundant(t, store, 3)
	stopWriters := startWriters(t, store)

	t.Log("A rolling upgrade gives each pod a new address, and adds a token.")
	machines.runLocked(func() { machines.minReadyCount = 3 })
	require.NoError(t, upgradeRelease("image=tagstore:2,tokens.reports.rights=read,tokens.reports.read.types={Written},tokens.backup=null"))
	machines.runLocked(func() {
		assert.Equal(t, 2, machines.minReadyCount)
		for index := range 3 {
			assert.Len(t, machines.addresses[fmt.Sprint("tagstore-", index)], 2)
		}
	})
	waitUntilRedundant(t, store, 3)
	_, err := connectWithToken(t, api, "reports").Read(t.Context(), dcb.ReadRequest{Limit: 1})
	require.Equal(t, dcb.CodePermissionDenied, dcb.GetCode(err))

	t.Log("While an evicted pod is down, neither a second eviction nor an upgrade starts.")
	evictPod := func(name string) error {
		return api.sendRequest("POST", namespacePath+"/pods/"+name+"/eviction", map[string]any{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": map[string]string{"name": name}}, nil)
	}
	machines.runLocked(func() { machines.heldPod = "tagstore-0" })
	require.NoError(t, evictPod("tagstore-0"))
	require.ErrorContains(t, evictPod("tagstore-1"), "disruption budget")
	require.ErrorContains(t, upgradeRelease("image=tagstore:3"), "pre-upgrade hooks failed")

	t.Log("That pod returns with an empty volume.")
	require.NoError(t, os.RemoveAll(filepath.Join(e.volumesDirectory, "data-tagstore-0")))
	machines.runLocked(func() { machines.heldPod = "" })
	waitUntilRedundant(t, store, 3)
	require.NoError(t, api.runHelm("test", "tagstore"))

	t.Log("Growth restarts no pod.")
	require.NoError(t, upgradeRelease("image=tagstore:2,replicas=5"))
	waitUntilRedundant(t, store, 5)
	machines.runLocked(func() { assert.Len(t, machines.addresses["tagstore-1"], 2) })

	for writer, count := range stopWriters() {
		page, err := store.Read(t.Context(), dcb.ReadRequest{Query: getWriterQuery(writer)})
		require.NoError(t, err)
		require.Equal(t, count, len(page.Events))
		for index, event := range page.Events {
			require.Equal(t, strconv.Itoa(index), string(event.Data))
		}
	}
}

func connectWithToken(t *testing.T, api *controlPlane, name string) (store *client.Client) {
	token, err := api.getSecret("tagstore-token-" + name)
	require.NoError(t, err)
	var authority struct{ Data map[string]string }
	require.NoError(t, api.sendRequest("GET", namespacePath+"/configmaps/tagstore-ca", nil, &authority))
	config := client.Config{Endpoints: []string{serviceEndpoint}, Token: string(token["token"]), TLS: &tls.Config{RootCAs: x509.NewCertPool()}}
	require.True(t, config.TLS.RootCAs.AppendCertsFromPEM([]byte(authority.Data["ca.crt"])))
	// Go caches the hosts file for 5 s.
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		store, err = client.Connect(t.Context(), config)
		require.NoError(attempt, err)
	}, time.Minute, 200*time.Millisecond)
	t.Cleanup(func() { store.Close() })
	return store
}

func waitUntilRedundant(t *testing.T, store *client.Client, nodeCount int) {
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		status, err := store.Status(t.Context())
		require.NoError(attempt, err)
		require.True(attempt, status.Redundant, "problems: %v", status.Problems)
		require.Empty(attempt, status.SinglePointsOfFailure)
		zones, machines := map[string]bool{}, map[string]bool{}
		for _, node := range status.Nodes {
			zones[node.Zone], machines[node.Machine] = true, true
		}
		require.Equal(attempt, map[string]bool{"zone0": true, "zone1": true, "zone2": true}, zones)
		require.Len(attempt, machines, nodeCount)
	}, 2*time.Minute, 200*time.Millisecond)
}

func getWriterQuery(writer int) dcb.Query {
	return dcb.Query{Items: []dcb.QueryItem{{Tags: []string{fmt.Sprint("writer:", writer)}}}}
}

// startWriters appends numbered events, none of which may fail. stop returns each writer's count.
func startWriters(t *testing.T, store *client.Client) (stop func() []int) {
	running, cancel := context.WithCancel(t.Context())
	var writers errgroup.Group
	counts := make([]int, writerCount)
	for writer := range writerCount {
		writers.Go(func() error {
			condition := dcb.AppendCondition{FailIfEventsMatch: getWriterQuery(writer)}
			for ; running.Err() == nil; time.Sleep(10 * time.Millisecond) {
				event := dcb.Event{Type: "Written", Tags: condition.FailIfEventsMatch.Items[0].Tags, Data: []byte(strconv.Itoa(counts[writer]))}
				result, err := store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{event}, Condition: &condition})
				if err != nil {
					return fmt.Errorf("at %s: %w", time.Now(), err)
				}
				condition.After = result.LastPosition
				counts[writer]++
			}
			return nil
		})
	}
	return func() []int {
		cancel()
		require.NoError(t, writers.Wait())
		t.Logf("appends per writer: %v", counts)
		return counts
	}
}
