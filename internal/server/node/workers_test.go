package node

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/server/admin"
	"github.com/wildgate/tagstore/internal/server/certificates"
)

const workerSecret, otherSecret = "secret-of-the-worker", "secret-of-another-token"

// secureCluster has nodes with TLS and tokens.
type secureCluster struct {
	t      *testing.T
	nodes  []*Node
	client *http.Client
}

func startSecureCluster(t *testing.T) *secureCluster { return startSecureNodes(t, 2) }

func startSecureNodes(t *testing.T, nodeCount int) *secureCluster {
	directory := t.TempDir()
	authority, err := certificates.OpenAuthority(directory)
	require.NoError(t, err)
	require.NoError(t, authority.IssueNodeCertificate([]string{"127.0.0.1"}))
	bundle, err := os.ReadFile(filepath.Join(directory, "ca.crt"))
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(bundle))
	c := &secureCluster{t: t, client: &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}}}
	var seeds []string
	for range nodeCount {
		config := newTestConfig(t)
		config.Seeds, config.TLSAuthorityFile = seeds, filepath.Join(directory, "ca.crt")
		config.TLSCertificateFile, config.TLSKeyFile = filepath.Join(directory, "127.0.0.1.crt"), filepath.Join(directory, "127.0.0.1.key")
		config.TokensFile = writeFile(t, directory, "tokens.yaml",
			fmt.Sprintf("[{name: worker, secret: %s, rights: admin}, {name: other, secret: %s, rights: admin}]", workerSecret, otherSecret))
		node, _ := startTestNode(t, config)
		c.nodes, seeds = append(c.nodes, node), []string{string(node.Info().ID)}
	}
	t.Cleanup(c.client.CloseIdleConnections)
	require.NoError(t, c.nodes[0].Initialize(t.Context(), admin.InitRequest{NodeCount: nodeCount, PartitionCount: 2}))
	for _, node := range c.nodes {
		require.Eventually(t, node.IsReady, testTimeout, testPollInterval)
	}
	return c
}

func (c *secureCluster) openPost(nodeIndex int, secret, path, body string) io.ReadCloser {
	request, _ := http.NewRequestWithContext(c.t.Context(), http.MethodPost, "https://"+c.nodes[nodeIndex].Info().HTTPAddress+path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+secret)
	response, err := c.client.Do(request)
	if err != nil {
		return io.NopCloser(strings.NewReader(err.Error()))
	}
	return response.Body
}

func (c *secureCluster) sendPost(nodeIndex int, secret, path, body string) string {
	response := c.openPost(nodeIndex, secret, path, body)
	defer response.Close()
	content, _ := io.ReadAll(response) // The caller checks the content.
	return string(content)
}

// serveCounter is a worker that answers only the first step of each task, through the other node. Its
// commands name faults of the reply. It closes ended after the last message of its session.
func (c *secureCluster) serveCounter() (workerID string, ended chan struct{}) {
	return c.serveCounterAt(0)
}

func (c *secureCluster) serveCounterAt(nodeIndex int) (workerID string, ended chan struct{}) {
	response := c.openPost(nodeIndex, workerSecret, "/v1/workers", `{"decider":"count","folds":{"counter":{"types":["Counted"]}}}`)
	messages, ended := json.NewDecoder(response), make(chan struct{})
	var first struct{ WorkerID string }
	require.NoError(c.t, messages.Decode(&first))
	go func() {
		defer close(ended)
		defer response.Close()
		for {
			var task struct {
				TaskID int
				Slots  []struct{ State string }
				Steps  []struct {
					Query, Command string
					Events         []any
				}
			}
			if messages.Decode(&task) != nil {
				return
			}
			if len(task.Steps) == 0 {
				continue
			}
			reply := cmp.Or(invalidQueryReplies[task.Steps[0].Query], `{"items":[{"fold":"counter","tags":["a"]}]}`)
			if step := task.Steps[0]; step.Query == "" {
				count, _ := strconv.Atoi(task.Slots[0].State) // The initial state is empty.
				if step.Command == "slow" {
					time.Sleep(100 * time.Millisecond)
					step.Command = "valid"
				}
				const events = `"events":[{"type":"Counted","tags":["a"]}]`
				reply = map[string]string{
					"":             fmt.Sprintf(`{"states":["%d"]}`, count+len(step.Events)),
					"valid":        fmt.Sprintf(`{%s,"result":%d,"states":["%[2]d"]}`, events, count+1),
					"nullMetadata": `{"events":[{"type":"Counted","tags":["a"],"metadata":{"promo":null}}],"states":["1"]}`,
					"refusal":      `{"result":"refused","states":[null]}`,
					"missingState": `{` + events + `,"states":[null]}`,
					"surplusState": `{"states":["7"]}`,
					"noStates":     `{` + events + `}`,
					"invalidJSON":  `{"states":`,
					"twoLines":     "{}\n{}",
				}[step.Command]
			}
			c.sendPost(1, workerSecret, fmt.Sprintf("/v1/workers/%s/tasks/%d", first.WorkerID, task.TaskID), reply)
		}
	}()
	return first.WorkerID, ended
}

func TestWorkerProtocolWithTLSAndInvalidReplies(t *testing.T) {
	c := startSecureCluster(t)
	c.sendPost(0, workerSecret, "/v1/append", `{"events":[{"type":"Counted","tags":["a"]}]}`)
	workerID, ended := c.serveCounter()
	submitCommand := func(command string) string {
		return c.sendPost(1, workerSecret, "/v1/deciders/count", `{"command":"`+command+`"}`)
	}
	var callers sync.WaitGroup
	faults := []string{"missingState", "surplusState", "noStates", "invalidJSON"}
	for _, fault := range faults {
		callers.Go(func() { assert.Contains(t, submitCommand(fault), "decider_failed", fault) })
		callers.Go(func() {
			var outcome struct{ Result, DecidedAt int }
			answer := submitCommand("valid")
			assert.NoError(t, json.Unmarshal([]byte(answer), &outcome))
			assert.Equal(t, outcome.DecidedAt+1, outcome.Result, answer)
		})
	}
	callers.Wait()

	const line = `{"command":"valid","idempotencyKey":"k","items":[{"fold":"counter","tags":["a"]}]}`
	path := "/v1/workers/" + workerID + "/commands"
	require.Contains(t, c.sendPost(0, otherSecret, path+"?fenceToken=1.1", line), "is not registered")
	require.Contains(t, c.sendPost(0, workerSecret, path, line), "parameter fenceToken")
	require.Contains(t, c.sendPost(0, workerSecret, path+"?fenceToken=1.1", strings.Replace(line, "counter", "absent", 1)), "has not registered")
	require.Contains(t, submitCommand("twoLines"), "outcome_unknown")
	<-ended
	require.Contains(t, c.sendPost(0, workerSecret, "/v1/count", `{"items":[{"tags":["a"]}]}`), fmt.Sprintf(`"count":%d,`, 1+len(faults)))
}

// invalidQueryReplies has the replies of serveCounter to the queries of some commands.
var invalidQueryReplies = map[string]string{
	"absentItems": `{}`,
	"emptyItems":  `{"items":[]}`,
	"unknownFold": `{"items":[{"fold":"absent","tags":["a"]}]}`,
	"emptyTag":    `{"items":[{"fold":"counter","tags":[""]}]}`,
}

func TestInvalidQueryReplyIsAFailureOfTheDecider(t *testing.T) {
	c := startSecureCluster(t)
	c.serveCounter()
	for command := range invalidQueryReplies {
		for _, keyField := range []string{"", `,"idempotencyKey":"order"`} {
			answer := c.sendPost(0, workerSecret, "/v1/deciders/count", `{"command":"`+command+`"`+keyField+`}`)
			assert.Contains(t, answer, `"decider_failed"`, command)
		}
	}
}

// The worker has folded null, and the log would have an empty string.
func TestDecisionWithANullMetadataValueFails(t *testing.T) {
	c := startSecureCluster(t)
	c.serveCounter()
	require.Regexp(t, `decider_failed.*promo.* is null`, c.sendPost(0, workerSecret, "/v1/deciders/count", `{"command":"nullMetadata"}`))
}

func TestCommandFindsAnotherWorkerAfterOneHasClosed(t *testing.T) {
	c := startSecureNodes(t, 3)
	closedID, _ := c.serveCounterAt(0)
	require.Contains(t, c.sendPost(2, workerSecret, "/v1/deciders/count", `{"command":"valid"}`), `"result":1`)
	c.serveCounterAt(1)
	require.NoError(t, c.closeWorker(closedID))
	require.Contains(t, c.sendPost(2, workerSecret, "/v1/deciders/count", `{"command":"valid"}`), `"result":2`)
}

// The whole burst takes 100 s, which exceeds the timeout of its commands.
func TestFirstCommandsOfASlowBurstCommit(t *testing.T) {
	c := startSecureCluster(t)
	workerID, _ := c.serveCounter()
	var lines strings.Builder
	for index := range 1000 {
		fmt.Fprintf(&lines, `{"command":"slow","idempotencyKey":"%d","items":[{"fold":"counter","tags":["a"]}]}`+"\n", index)
	}
	go c.sendPost(0, workerSecret, "/v1/workers/"+workerID+"/commands?fenceToken=0.1", lines.String())
	require.Eventually(t, func() bool {
		return strings.Contains(c.sendPost(0, workerSecret, "/v1/read", `{}`), `"position":20,`)
	}, 25*time.Second, testPollInterval)
}

func (c *secureCluster) closeWorker(workerID string) error {
	request, _ := http.NewRequestWithContext(c.t.Context(), http.MethodDelete, "https://"+c.nodes[0].Info().HTTPAddress+"/v1/workers/"+workerID, nil)
	request.Header.Set("Authorization", "Bearer "+workerSecret)
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestCommandOfAClosingWorkerDoesNotCommitAfterARefusalOfItsKey(t *testing.T) {
	c := startSecureCluster(t)
	response := c.openPost(0, workerSecret, "/v1/workers", `{"decider":"count","folds":{"counter":{"types":["Counted"]}}}`)
	defer response.Close()
	messages := json.NewDecoder(response)
	var first struct{ WorkerID string }
	require.NoError(t, messages.Decode(&first))
	receiveTask := func() (replyPath string) {
		var task struct{ TaskID int }
		for task.TaskID == 0 {
			require.NoError(t, messages.Decode(&task))
		}
		return fmt.Sprintf("/v1/workers/%s/tasks/%d", first.WorkerID, task.TaskID)
	}
	// The close waits for this command, whose decision gets no reply.
	go c.sendPost(0, workerSecret, "/v1/deciders/count", `{"command":"valid"}`)
	c.sendPost(0, workerSecret, receiveTask(), `{"items":[{"fold":"counter","tags":["b"]}]}`)
	receiveTask()
	answers, closeErrors := make(chan string, 1), make(chan error, 1)
	go func() {
		answers <- c.sendPost(0, workerSecret, "/v1/deciders/count", `{"command":"valid","idempotencyKey":"order"}`)
	}()
	queryReplyPath := receiveTask()
	go func() { closeErrors <- c.closeWorker(first.WorkerID) }()
	require.Eventually(t, func() bool {
		return strings.Contains(c.sendPost(0, workerSecret, "/v1/deciders/count", `{}`), "no worker")
	}, testTimeout, testPollInterval)

	c.serveCounterAt(1)
	require.Contains(t, c.sendPost(1, workerSecret, "/v1/deciders/count", `{"command":"refusal","idempotencyKey":"order"}`), `"result":"refused"`)
	c.sendPost(0, workerSecret, queryReplyPath, `{"items":[{"fold":"counter","tags":["a"]}]}`)
	require.Contains(t, <-answers, `"unavailable"`)
	require.NoError(t, <-closeErrors)
}
