package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

const testCheckpointBytes = 16 << 10

var sampleData = []string{"", "null", `{"a": 1.50, "b":"\u00e9<"}`, " 1", "[1,\r\n2]", "\x00\xff", `{"a":1,"a":2}`, `""`}

// committedAppend is a request with the result that the source store gave.
type committedAppend struct {
	request dcb.AppendRequest
	result  dcb.AppendResult
}

func startStore(t *testing.T) *Store {
	return &Store{Client: tagstoretest.Start(t).Client, checkpointBytes: testCheckpointBytes}
}

// populateStore commits appendCount varied appends whose keys depend on seed.
func populateStore(t *testing.T, store *client.Client, seed uint64, appendCount int) []committedAppend {
	random := rand.New(rand.NewPCG(seed, 0))
	appends := make([]committedAppend, appendCount)
	for index := range appends {
		request := &appends[index].request
		request.IdempotencyKey = fmt.Sprintf("key-%d-%d", seed, index)
		if index%2 == 0 {
			request.Receipt = dcb.Receipt{Result: []byte(sampleData[index/2%len(sampleData)]), CommandHash: uint64(index%3) * (1<<63 - 1)}
		}
		for range 1 + random.IntN(3) {
			event := dcb.Event{Type: fmt.Sprint("Type", random.IntN(3)), Data: []byte(sampleData[random.IntN(len(sampleData))])}
			for range random.IntN(4) {
				event.Tags = append(event.Tags, fmt.Sprint("tag:", random.IntN(50)))
			}
			if random.IntN(3) == 0 {
				event.Quantity, event.Metadata = new(random.Int64N(5)-2), map[string]string{"user": "é\n", "trace": ""}
			}
			request.Events = append(request.Events, event)
		}
	}
	visitConcurrently(t, appends, func(committed *committedAppend) (err error) {
		committed.result, err = store.Append(t.Context(), committed.request)
		return err
	})
	return appends
}

func visitConcurrently(t *testing.T, appends []committedAppend, visit func(*committedAppend) error) {
	var group errgroup.Group
	group.SetLimit(256)
	for index := range appends {
		group.Go(func() error { return visit(&appends[index]) })
	}
	require.NoError(t, group.Wait())
}

// requireSameKeys checks that each append is a duplicate with its original positions and receipt.
func requireSameKeys(t *testing.T, store *client.Client, appends []committedAppend) {
	visitConcurrently(t, appends, func(committed *committedAppend) error {
		expected := committed.result
		expected.Duplicate = true
		result, err := store.Append(t.Context(), committed.request)
		if err == nil && result != expected {
			return fmt.Errorf("key %s gave %+v; expected %+v", committed.request.IdempotencyKey, result, expected)
		}
		status, lookupError := store.LookupKey(t.Context(), dcb.KeyRequest{IdempotencyKey: committed.request.IdempotencyKey})
		if receipt := committed.request.Receipt; !bytes.Equal(status.Receipt.Result, receipt.Result) || status.Receipt.CommandHash != receipt.CommandHash {
			return fmt.Errorf("key %s has receipt %+v; expected %+v", committed.request.IdempotencyKey, status.Receipt, receipt)
		}
		return errors.Join(err, lookupError)
	})
}

func readEvents(t *testing.T, store *client.Client, items ...dcb.QueryItem) []dcb.SequencedEvent {
	page, err := store.Read(t.Context(), dcb.ReadRequest{Query: dcb.Query{Items: items}})
	require.NoError(t, err)
	return page.Events
}

func requireSameEvents(t *testing.T, source, target *client.Client) {
	for _, items := range [][]dcb.QueryItem{nil, {{Tags: []string{"tag:7"}}, {Types: []string{"Type1"}}}} {
		expected, actual := readEvents(t, source, items...), readEvents(t, target, items...)
		require.NotEmpty(t, expected)
		require.Equal(t, len(expected), len(actual))
		for index := range expected {
			require.Equal(t, expected[index], actual[index])
		}
	}
}

// runAtProgress calls action once, when an operation of store has done minCount events.
func runAtProgress(store *Store, minCount uint64, action func()) {
	hasRun := false
	store.OnProgress = func(doneCount, totalCount uint64) {
		if !hasRun && totalCount > 0 && doneCount >= minCount {
			hasRun = true
			action()
		}
	}
}

// cancelAtProgress returns a context that ends when store has done minCount events.
func cancelAtProgress(t *testing.T, store *Store, minCount uint64) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	runAtProgress(store, minCount, cancel)
	return ctx
}
