package main

import (
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
)

func TestNodeExportsEveryMetricOfTheDashboardAndAlerts(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, 1)
	secrets := map[string]string{}
	for _, token := range cluster.tokens {
		secrets[token.Name] = token.Secret
	}
	store, err := client.Connect(t.Context(), client.Config{Endpoints: cluster.GRPCEndpoints(), TLS: cluster.clientTLS, Token: secrets["application"], RetryTimeout: operatorTestTimeout})
	require.NoError(t, err)
	defer store.Close()
	sold := decide.NewTotal("Sold")
	handle, err := decide.Register(store, decide.Decider[string, bool]{
		Name:  "sell",
		Query: func(show string) []decide.Item { return []decide.Item{sold.Select(show)} },
		Decide: func(show string, _ []decide.State) ([]dcb.Event, bool, error) {
			return []dcb.Event{{Type: "Sold", Tags: []string{show}}}, true, nil
		},
	}, decide.Options{})
	require.NoError(t, err)
	defer handle.Close()
	_, err = handle.Decide(t.Context(), "show:1")
	require.NoError(t, err)

	standby := startSecuredCluster(t, 1)
	require.NoError(t, runOperatorCommand(t, "standby", "start", "--endpoints", standby.GRPCEndpoints()[0], "--tls-ca", standby.directory+"/ca.crt", "--token", standby.tokens[0].Secret,
		"--source-endpoints", cluster.GRPCEndpoints()[0], "--source-tls-ca", cluster.directory+"/ca.crt", "--source-token", secrets["backup"]))

	var queries []byte
	for _, name := range []string{"alerts.yaml", "dashboard.json"} {
		content, err := os.ReadFile("../../deploy/monitoring/" + name)
		require.NoError(t, err)
		queries = append(queries, content...)
	}
	names := regexp.MustCompile(`\b(tagstore|process|go)_\w+`).FindAllString(string(queries), -1)
	require.Contains(t, names, "tagstore_subscriber_lag_seconds")
	for _, err := range store.Subscribe(t.Context(), dcb.SubscribeRequest{}) {
		require.NoError(t, err)
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			metrics := cluster.fetchText("/metrics", secrets["monitoring"]) + standby.fetchText("/metrics", standby.tokens[0].Secret)
			for _, name := range names {
				assert.True(attempt, regexp.MustCompile(`(?m)^`+name+`[ {]`).MatchString(metrics), name)
			}
		}, operatorTestTimeout, 200*time.Millisecond)
		break
	}
}

func TestBackupTimeOutlastsARestart(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, 1)
	getBackupTime := func() float64 {
		value := regexp.MustCompile(`(?m)^tagstore_last_backup_timestamp_seconds (.*)`).FindStringSubmatch(cluster.fetchText("/metrics", cluster.tokens[0].Secret))[1]
		seconds, err := strconv.ParseFloat(value, 64)
		require.NoError(t, err)
		return seconds
	}
	runBackup := func(token int) error {
		return runOperatorCommand(t, "backup", t.TempDir(), "--endpoints", cluster.GRPCEndpoints()[0], "--tls-ca", cluster.directory+"/ca.crt", "--token", cluster.tokens[token].Secret)
	}
	const applicationToken, backupToken = 1, 4
	require.Error(t, runBackup(applicationToken))
	require.Zero(t, getBackupTime())

	startTime := time.Now().Unix()
	require.NoError(t, runBackup(backupToken))
	backupTime := getBackupTime()
	require.GreaterOrEqual(t, backupTime, float64(startTime-1))
	require.NoError(t, cluster.KillNode(0))
	require.NoError(t, cluster.RestartNode(0))
	require.NoError(t, cluster.WaitUntilReady(t.Context(), 0))
	require.Equal(t, backupTime, getBackupTime())
}

func TestScriptFlagsOfInitStatusAndRead(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, 1)
	runCommand := func(arguments ...string) error {
		return runOperatorCommand(t, append(arguments, "--tls-ca", cluster.directory+"/ca.crt", "--token", cluster.tokens[0].Secret)...)
	}
	node := cluster.Nodes()[0]
	require.ErrorContains(t, runCommand("init", "--http-address", node.HTTPAddress), "already initialized")
	require.NoError(t, runCommand("init", "--if-needed", "--http-address", node.HTTPAddress))
	require.ErrorContains(t, runCommand("status", "--require-redundant", "--endpoints", node.GRPCAddress), "would not survive")
	require.NoError(t, runCommand("read", "--since", "2020-01-01 00:00:00z", "--endpoints", node.GRPCAddress))
	require.ErrorContains(t, runCommand("read", "--since", "2020-01-02T00:00:00Z", "--until", "2020-01-01T00:00:00Z", "--endpoints", node.GRPCAddress), "follows until")
	require.ErrorContains(t, runCommand("read", "--until", "2020-01-01", "--endpoints", node.GRPCAddress), "with its offset")
}
