package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

const etcdMemberCount = 3

// etcdStore serves the unique workload only. An event is a key named after
// its tag, and its position is the revision that created the key.
type etcdStore struct{ *clientv3.Client }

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
			"--quota-backend-bytes=8589934592", "--logger=zap", "--log-level=error"); err != nil {
			return nil, err
		}
	}
	connection, err := clientv3.New(clientv3.Config{Endpoints: clientURLs, Logger: zap.NewNop()})
	if err != nil {
		return nil, err
	}
	store := etcdStore{connection}
	if err := s.waitUntilReady(ctx, func(ctx context.Context) error {
		_, err := store.getHead(ctx)
		return err
	}); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

func (e etcdStore) appendEvent(ctx context.Context, request *dcb.AppendRequest) (uint64, error) {
	key := request.Events[0].Tags[0]
	response, err := e.Txn(ctx).
		If(clientv3.Compare(clientv3.CreateRevision(key), "=", 0)).
		Then(clientv3.OpPut(key, string(request.Events[0].Data))).
		Else(clientv3.OpGet(key)).Commit()
	switch {
	case err != nil:
		return 0, err
	case !response.Succeeded:
		return 0, &dcb.Error{Code: dcb.CodeConflict, Position: uint64(response.Responses[0].GetResponseRange().Kvs[0].CreateRevision)}
	default:
		return uint64(response.Header.Revision), nil
	}
}

func (etcdStore) readEvents(context.Context, *dcb.ReadRequest) ([]dcb.SequencedEvent, error) {
	return nil, fmt.Errorf("etcd keeps one event per tag and has no queries: %w", errors.ErrUnsupported)
}

func (e etcdStore) readRange(ctx context.Context, after, last uint64) (events []dcb.SequencedEvent, err error) {
	response, err := e.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortAscend),
		clientv3.WithMinModRev(int64(after+1)), clientv3.WithMaxModRev(int64(last)))
	if err != nil {
		return nil, err
	}
	for _, pair := range response.Kvs {
		event := dcb.Event{Type: workload.EventType, Tags: []string{string(pair.Key)}, Data: pair.Value}
		events = append(events, dcb.SequencedEvent{Event: event, Position: uint64(pair.ModRevision)})
	}
	return events, nil
}

func (e etcdStore) getHead(ctx context.Context) (uint64, error) {
	response, err := e.Get(ctx, "head")
	if err != nil {
		return 0, err
	}
	return uint64(response.Header.Revision), nil
}
