package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/wildgate/tagstore/dcb"
)

const (
	natsReplicaCount   = 3
	natsStreamName     = "events"
	natsSubjectPrefix  = "events."
	natsRequestTimeout = 2 * time.Second
	// "sync_interval: always" syncs the Raft log before a message is acknowledged.
	natsConfigFormat = `server_name: node%[1]d
listen: 127.0.0.1:%[2]d
jetstream { store_dir: node%[1]d, sync_interval: always }
cluster { name: peers, listen: 127.0.0.1:%[3]d, routes: [%[4]s] }
`
)

// natsStore serves the unique workload only: a message can have a condition on one subject,
// and the server runs no rules. An event is a message on the subject of its tag.
type natsStore struct {
	jetstream.JetStream
	stream jetstream.Stream
}

func startNATS(ctx context.Context, s *servers, _ int) (peerStore, error) {
	ports, err := findFreePorts(2 * natsReplicaCount)
	if err != nil {
		return nil, err
	}
	var routes []string
	for _, port := range ports[natsReplicaCount:] {
		routes = append(routes, fmt.Sprintf(`"nats://127.0.0.1:%d"`, port))
	}
	urls := map[string]string{}
	for i := range natsReplicaCount {
		path := filepath.Join(s.directory, fmt.Sprintf("node%d.conf", i))
		config := fmt.Sprintf(natsConfigFormat, i, ports[i], ports[natsReplicaCount+i], strings.Join(routes, ", "))
		if err := errors.Join(os.WriteFile(path, []byte(config), 0o600), s.startProcess("nats-server", "--config", path)); err != nil {
			return nil, err
		}
		urls[fmt.Sprint("node", i)] = fmt.Sprint("nats://127.0.0.1:", ports[i])
	}
	store := new(natsStore)
	// The second connection goes to the stream's leader, which saves a hop.
	if err := s.waitUntilReady(ctx, func(ctx context.Context) error { return store.openStream(ctx, urls["node0"]) }); err != nil {
		return nil, err
	}
	store.Conn().Close()
	return store, store.openStream(ctx, urls[store.stream.CachedInfo().Cluster.Leader])
}

func (n *natsStore) openStream(ctx context.Context, url string) error {
	connection, err := nats.Connect(url)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, natsRequestTimeout)
	defer cancel()
	if n.JetStream, err = jetstream.New(connection); err == nil {
		n.stream, err = n.CreateStream(ctx, jetstream.StreamConfig{
			Name: natsStreamName, Subjects: []string{natsSubjectPrefix + "*"}, Replicas: natsReplicaCount, AllowAtomicPublish: true,
		})
	}
	if err == nil && n.stream.CachedInfo().Cluster.Leader == "" {
		err = errors.New("the stream has no leader")
	}
	if err != nil {
		connection.Close()
	}
	return err
}

func (n *natsStore) Close() error {
	n.Conn().Close()
	return nil
}

// appendBatch is one atomic batch, which is faster than pipelined messages. A used
// tag is an error, since the workload has none.
func (n *natsStore) appendBatch(ctx context.Context, batch []pendingAppend) error {
	messages := make([]*nats.Msg, len(batch))
	for i, a := range batch {
		messages[i] = &nats.Msg{Subject: natsSubjectPrefix + a.Events[0].Tags[0], Data: a.Events[0].Data, Header: nats.Header{
			"Nats-Batch-Id": {batch[0].IdempotencyKey}, "Nats-Batch-Sequence": {strconv.Itoa(i + 1)}, jetstream.ExpectedLastSubjSeqHeader: {"0"},
		}}
	}
	last := len(messages) - 1
	for _, message := range messages[:last] {
		if err := n.Conn().PublishMsg(message); err != nil {
			return err
		}
	}
	messages[last].Header.Set("Nats-Batch-Commit", "1")
	acknowledgment, err := n.PublishMsg(ctx, messages[last])
	if err != nil {
		return err
	}
	for i := range batch {
		batch[i].position = acknowledgment.Sequence - uint64(last-i)
	}
	return nil
}

func (n *natsStore) readRange(ctx context.Context, after, last uint64) (events []dcb.SequencedEvent, err error) {
	consumer, err := n.stream.OrderedConsumer(ctx, jetstream.OrderedConsumerConfig{DeliverPolicy: jetstream.DeliverByStartSequencePolicy, OptStartSeq: after + 1})
	if err != nil {
		return nil, err
	}
	messages, err := consumer.Messages()
	if err != nil {
		return nil, err
	}
	defer messages.Stop()
	for after < last {
		message, err := messages.Next(jetstream.NextMaxWait(startTimeout))
		if err != nil {
			return nil, err
		}
		metadata, err := message.Metadata()
		if err != nil {
			return nil, err
		}
		after = metadata.Sequence.Stream
		events = append(events, newUniqueEvent(after, strings.TrimPrefix(message.Subject(), natsSubjectPrefix), message.Data()))
	}
	return events, nil
}

func (n *natsStore) getHead(ctx context.Context) (uint64, error) {
	info, err := n.stream.Info(ctx)
	if err != nil {
		return 0, err
	}
	return info.State.LastSeq, nil
}
