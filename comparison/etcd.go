package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/wildgate/tagstore/dcb"
)

const (
	etcdMemberCount = 3
	// etcdBatchSize is the server's bound on the operations of a transaction.
	etcdBatchSize = 256
	etcdPageSize  = 100_000
)

// etcdStore serves the unique workload only. An event is a key named after its
// tag. The keys of one transaction share a revision, so each revision stands for
// etcdBatchSize positions, and a value starts with its index among them.
type etcdStore struct {
	*clientv3.Client
	// loadEvents reads all keys once, since etcd has no index by revision.
	loadEvents func() (map[uint64]dcb.SequencedEvent, error)
}

func getEtcdPosition(revision int64, index int) uint64 {
	return uint64(revision-1)*etcdBatchSize + uint64(index) + 1
}

func startEtcd(ctx context.Context, s *servers, _ int) (peerStore, error) {
	ports, err := findFreePorts(2 * etcdMemberCount)
	if err != nil {
		return nil, err
	}
	var urls, members []string
	for _, port := range ports {
		urls = append(urls, fmt.Sprint("http://127.0.0.1:", port))
	}
	clientURLs, peerURLs := urls[:etcdMemberCount], urls[etcdMemberCount:]
	for i, url := range peerURLs {
		members = append(members, fmt.Sprintf("member%d=%s", i, url))
	}
	for i := range etcdMemberCount {
		if err := s.startProcess("etcd", fmt.Sprint("--name=member", i), "--initial-cluster="+strings.Join(members, ","),
			"--listen-client-urls="+clientURLs[i], "--advertise-client-urls="+clientURLs[i],
			"--listen-peer-urls="+peerURLs[i], "--initial-advertise-peer-urls="+peerURLs[i],
			fmt.Sprint("--max-txn-ops=", etcdBatchSize), "--quota-backend-bytes=8589934592", "--logger=zap", "--log-level=error"); err != nil {
			return nil, err
		}
	}
	connection, err := clientv3.New(clientv3.Config{Endpoints: clientURLs, Logger: zap.NewNop()})
	if err != nil {
		return nil, err
	}
	store := &etcdStore{Client: connection}
	store.loadEvents = sync.OnceValues(func() (map[uint64]dcb.SequencedEvent, error) { return store.readAllKeys(ctx) })
	if err := s.waitUntilReady(ctx, func(ctx context.Context) error {
		_, err := store.getHead(ctx)
		return err
	}); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// appendBatch is one transaction. A used tag is an error, since the workload has none.
func (e *etcdStore) appendBatch(ctx context.Context, batch []pendingAppend) error {
	conditions, puts := make([]clientv3.Cmp, len(batch)), make([]clientv3.Op, len(batch))
	for i, a := range batch {
		key := a.Events[0].Tags[0]
		conditions[i] = clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
		puts[i] = clientv3.OpPut(key, string([]byte{byte(i)})+string(a.Events[0].Data))
	}
	response, err := e.Txn(ctx).If(conditions...).Then(puts...).Commit()
	if err != nil {
		return err
	}
	if !response.Succeeded {
		return errors.New("a tag of the batch is in use")
	}
	for i := range batch {
		batch[i].position = getEtcdPosition(response.Header.Revision, i)
	}
	return nil
}

func (e *etcdStore) readAllKeys(ctx context.Context) (map[uint64]dcb.SequencedEvent, error) {
	events := map[uint64]dcb.SequencedEvent{}
	for start := "\x00"; ; {
		response, err := e.Get(ctx, start, clientv3.WithFromKey(), clientv3.WithLimit(etcdPageSize))
		if err != nil {
			return nil, err
		}
		for _, pair := range response.Kvs {
			position := getEtcdPosition(pair.ModRevision, int(pair.Value[0]))
			events[position], start = newUniqueEvent(position, string(pair.Key), pair.Value[1:]), string(pair.Key)+"\x00"
		}
		if !response.More {
			return events, nil
		}
	}
}

// readRange fills an unused position with an empty event, which the checks ignore.
func (e *etcdStore) readRange(_ context.Context, after, last uint64) ([]dcb.SequencedEvent, error) {
	stored, err := e.loadEvents()
	events := make([]dcb.SequencedEvent, last-after)
	for i := range events {
		position := after + uint64(i) + 1
		events[i] = dcb.SequencedEvent{Event: stored[position].Event, Position: position}
	}
	return events, err
}

func (e *etcdStore) getHead(ctx context.Context) (uint64, error) {
	response, err := e.Get(ctx, "head")
	if err != nil {
		return 0, err
	}
	return getEtcdPosition(response.Header.Revision, etcdBatchSize-1), nil
}
