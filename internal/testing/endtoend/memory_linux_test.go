package endtoend

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
	"github.com/wildgate/tagstore/internal/testing/race"
)

// appendShape describes an append at several documented limits, and the number of clients that get it at once.
type appendShape struct {
	eventCount, tagCount, metadataCount, dataBytes int
	isCompressible                                 bool
	clientCount                                    int
}

// memoryFixture sends all reads to node 0, and appends to node 1.
type memoryFixture struct {
	t              *testing.T
	cluster        *localcluster.Cluster
	reader, writer *client.Client
	random         *rand.Rand
	settingBytes   uint64
	clientDivisor  int
}

func startMemoryFixture(t *testing.T, settingMiB uint64, clientDivisor int) *memoryFixture {
	if race.IsEnabled {
		clientDivisor *= 16
	}
	cluster := clustertest.Start(t, localcluster.Config{ServeArguments: []string{fmt.Sprintf("--memory=%dMiB", settingMiB)}})
	return &memoryFixture{t, cluster, connectToNode(t, cluster, 0), connectToNode(t, cluster, 1), rand.New(rand.NewPCG(settingMiB, 1)), settingMiB << 20, clientDivisor}
}

// requireWithinSetting compares nothing under the race detector, whose shadow memory is resident too.
func (f *memoryFixture) requireWithinSetting(step string) {
	for index, node := range f.cluster.Nodes() {
		process, err := procfs.NewProc(node.PID)
		require.NoError(f.t, err)
		status, err := process.NewStatus()
		require.NoError(f.t, err)
		f.t.Logf("%s: node %d has peaked at %d MiB", step, index, status.VmHWM>>20)
		require.True(f.t, race.IsEnabled || status.VmHWM <= f.settingBytes, "the peak exceeds %d MiB", f.settingBytes>>20)
	}
}

// buildAppend gives every second event the tags name:0, name:1 and so on. All have the tag name, which is also the key.
func (f *memoryFixture) buildAppend(name string, shape appendShape) dcb.AppendRequest {
	request, metadata := dcb.AppendRequest{IdempotencyKey: name}, map[string]string{}
	for index := range shape.metadataCount {
		metadata[strconv.Itoa(index)] = "\x01"
	}
	for number := range shape.eventCount {
		event := dcb.Event{Type: "T0", Tags: []string{name}, Metadata: metadata, Data: make([]byte, shape.dataBytes)}
		for index := 0; index < shape.tagCount-1 && number%2 == 0; index++ {
			event.Tags = append(event.Tags, fmt.Sprint(name, ":", index))
		}
		for index := 0; index < shape.dataBytes && !shape.isCompressible; index++ {
			event.Data[index] = byte(f.random.Uint32())
		}
		request.Events = append(request.Events, event)
	}
	return request
}

// startClients runs call concurrently for a share of count clients.
func (f *memoryFixture) startClients(group *errgroup.Group, count int, call func(number int) error) int {
	count = max(count/f.clientDivisor, 1)
	for number := range count {
		group.Go(func() error { return call(number) })
	}
	return count
}

// postJSON repeats a request that is refused for a transient cause.
func (f *memoryFixture) postJSON(ctx context.Context, path string, value any) (io.ReadCloser, error) {
	body, err := json.Marshal(value)
	for err == nil {
		var response *http.Response
		if response, err = f.postOnce(ctx, path, body); err != nil {
			break
		} else if response.StatusCode == http.StatusOK {
			return response.Body, nil
		}
		if err = response.Body.Close(); response.StatusCode != http.StatusTooManyRequests && response.StatusCode != http.StatusServiceUnavailable {
			err = fmt.Errorf("%s has the status %d", path, response.StatusCode)
		}
		time.Sleep(50 * time.Millisecond)
	}
	return nil, err
}

func (f *memoryFixture) postOnce(ctx context.Context, path string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+f.cluster.Nodes()[0].HTTPAddress+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Close = true
	return http.DefaultClient.Do(request)
}

// receiveEvents follows tag until it has eventCount events. A loaded machine can stall it, so it reconnects as an EventSource does.
func (f *memoryFixture) receiveEvents(tag string, eventCount int, caughtUp chan<- struct{}) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*waitTimeout)
	defer cancel()
	for after, pendingID := "0", ""; eventCount > 0; {
		body, err := f.postJSON(ctx, "/v1/subscribe", map[string]any{"query": newTagQuery(tag), "after": after})
		if err != nil {
			return err
		}
		lines, isEvent := bufio.NewScanner(body), true
		lines.Buffer(nil, 2*dcb.MaxEventDataBytes)
		for eventCount > 0 && lines.Scan() {
			switch field, value, _ := bytes.Cut(lines.Bytes(), []byte(": ")); string(field) {
			case "id":
				pendingID = string(value)
			case "event":
				if isEvent = false; string(value) == "caught-up" && caughtUp != nil {
					caughtUp <- struct{}{}
					caughtUp = nil
				}
			case "":
				if isEvent {
					after, eventCount = pendingID, eventCount-1
				}
				isEvent = true
			}
		}
		_ = body.Close() // The stream has no end.
	}
	return nil
}

func (f *memoryFixture) readEvents(request dcb.ReadRequest, expectedCount int) error {
	page, err := f.reader.Read(f.t.Context(), request)
	// Large pages take turns, which on a loaded machine can outlast the client's retries.
	for deadline := time.Now().Add(3 * waitTimeout); dcb.GetCode(err).IsTransient() && time.Now().Before(deadline); {
		page, err = f.reader.Read(f.t.Context(), request)
	}
	if err == nil && len(page.Events) != expectedCount {
		err = fmt.Errorf("a read of %d items has returned %d events; expected %d", len(request.Query.Items), len(page.Events), expectedCount)
	}
	return err
}

// readOverHTTP has no timeout for a page, which the Go client would exceed on a slow machine.
func (f *memoryFixture) readOverHTTP(query dcb.Query, expectedCount int) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*waitTimeout)
	defer cancel()
	for {
		body, err := f.postJSON(ctx, "/v1/read", map[string]any{"query": query})
		if err != nil {
			return err
		}
		// A loaded machine can stall this client, which is then disconnected.
		content, err := io.ReadAll(body)
		if errors.Join(err, body.Close()) != nil {
			continue
		}
		if count := bytes.Count(content, []byte(`"type":"T0"`)); count != expectedCount {
			return fmt.Errorf("a read of %d items has returned %d events; expected %d", len(query.Items), count, expectedCount)
		}
		return nil
	}
}

// runShape sends an append to live subscribers, and then to readers that can share no page.
func (f *memoryFixture) runShape(name string, shape appendShape) {
	if race.IsEnabled {
		shape.eventCount = max(shape.eventCount/16, 2)
	}
	var group errgroup.Group
	caughtUp := make(chan struct{}, 2*shape.clientCount)
	for range f.startClients(&group, shape.clientCount, func(int) error {
		defer func() { caughtUp <- struct{}{} }()
		return f.receiveEvents(name, shape.eventCount, caughtUp)
	}) {
		<-caughtUp
	}
	result, err := f.writer.Append(f.t.Context(), f.buildAppend(name, shape))
	require.NoError(f.t, err)
	require.NoError(f.t, group.Wait())

	f.startClients(&group, min(shape.clientCount, 12), func(number int) error {
		return f.readEvents(dcb.ReadRequest{Query: newTagQuery(name), Before: result.LastPosition + 1 + uint64(number)}, shape.eventCount)
	})
	var overlapping dcb.Query
	for index := range dcb.MaxQueryItems {
		tag := fmt.Sprint(name, ":", f.random.IntN(min(shape.tagCount-1, 8)))
		overlapping.Items = append(overlapping.Items, dcb.QueryItem{Tags: []string{tag}, Types: []string{"T0", fmt.Sprint("T", index)}})
	}
	group.Go(func() error { return f.readOverHTTP(overlapping, shape.eventCount/2) })
	require.NoError(f.t, group.Wait())
}

var appendShapes = []appendShape{
	{eventCount: dcb.MaxAppendEvents, tagCount: 2, dataBytes: 200, clientCount: 400},
	{eventCount: 8, tagCount: dcb.MaxEventTags, dataBytes: dcb.MaxEventDataBytes, clientCount: 48},
	{eventCount: dcb.MaxAppendEvents, tagCount: dcb.MaxEventTags, dataBytes: 1800, isCompressible: true, clientCount: 24},
	{eventCount: dcb.MaxAppendEvents, tagCount: 2, metadataCount: dcb.MaxMetadataEntries, clientCount: 6},
}

func TestReadsAndSubscriptionsAtTheLimitsStayWithinTheMemory(t *testing.T) {
	f := startMemoryFixture(t, 512, 1)
	for index, shape := range appendShapes {
		f.runShape(fmt.Sprint("s", index), shape)
		f.requireWithinSetting(fmt.Sprintf("%+v", shape))
	}
}

func TestSmallestNodeAnswersReadsAndSubscriptionsAtTheLimits(t *testing.T) {
	f := startMemoryFixture(t, 128, 16)
	for index, shape := range appendShapes {
		f.runShape(fmt.Sprint("s", index), shape)
	}
}

func TestWideSubscriptionsStayWithinTheMemory(t *testing.T) {
	f := startMemoryFixture(t, 256, 1)
	openCount := 0
	for number := range max(400/f.clientDivisor, 1) {
		var query dcb.Query
		for index := range dcb.MaxQueryItems {
			query.Items = append(query.Items, dcb.QueryItem{Tags: []string{fmt.Sprint(number, ":", index)}})
			if number == 0 {
				query.Items[index].Tags = nil
				for range 32 {
					query.Items[index].Types = append(query.Items[index].Types, fmt.Sprint(f.random.Uint32()))
				}
			}
		}
		body, err := json.Marshal(map[string]any{"query": query})
		require.NoError(t, err)
		response, err := f.postOnce(t.Context(), "/v1/subscribe", body)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Contains(t, []int{http.StatusOK, http.StatusTooManyRequests}, response.StatusCode)
		if response.StatusCode != http.StatusOK {
			break
		}
		openCount++
	}
	require.GreaterOrEqual(t, openCount, 20)
	_, err := f.reader.Append(t.Context(), f.buildAppend("s", appendShape{eventCount: 1}))
	require.NoError(t, err)
	f.requireWithinSetting("wide subscriptions")
}

// Each of these calls makes a replica visit the whole append.
func TestLookupsOfALargeAppendStayWithinTheMemory(t *testing.T) {
	f := startMemoryFixture(t, 384, 1)
	result, err := f.writer.Append(t.Context(), f.buildAppend("s", appendShape{eventCount: 8, dataBytes: dcb.MaxEventDataBytes}))
	require.NoError(t, err)
	var group errgroup.Group
	f.startClients(&group, 64, func(number int) error {
		if _, err := f.reader.LookupKey(t.Context(), dcb.KeyRequest{IdempotencyKey: "s"}); err != nil {
			return err
		}
		query := []dcb.Query{newTagQuery("s"), {}}[number%2]
		return f.readEvents(dcb.ReadRequest{Query: query, Limit: 1, Before: result.LastPosition + 1 + uint64(number)}, 1)
	})
	require.NoError(t, group.Wait())
	f.requireWithinSetting("lookups")
}
