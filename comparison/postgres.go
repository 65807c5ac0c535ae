package main

import (
	"context"
	_ "embed"
	"fmt"
	"hash/maphash"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/wildgate/tagstore/dcb"
)

// nobodyID is the user and group that run PostgreSQL, which refuses root.
const nobodyID = 65534

const eventColumns = "position, type, tags, quantity, data"

//go:embed schema.sql
var postgresSchema string

// postgresSettings keep commits durable, the data in memory, and checkpoints
// and planning out of the run.
var postgresSettings = []string{
	"--listen_addresses=127.0.0.1", "--unix_socket_directories=",
	"--fsync=on", "--synchronous_commit=on", "--wal_level=minimal", "--max_wal_senders=0",
	"--shared_buffers=4GB", "--wal_buffers=64MB", "--max_wal_size=16GB", "--checkpoint_timeout=1h",
	"--max_locks_per_transaction=2048", "--jit=off", "--plan_cache_mode=force_generic_plan", "--enable_seqscan=off", "--enable_bitmapscan=off",
}

type postgresStore struct {
	pool     *pgxpool.Pool
	lockSeed maphash.Seed
}

func startPostgres(ctx context.Context, s *servers, connectionCount int) (peerStore, error) {
	if os.Geteuid() == 0 {
		s.credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
		if err := os.Chown(s.directory, nobodyID, nobodyID); err != nil {
			return nil, err
		}
	}
	if output, err := s.buildCommand("initdb", "--pgdata=data", "--username=postgres", "--auth=trust", "--locale=C").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("initdb: %w\n%s", err, output)
	}
	ports, err := findFreePorts(1)
	if err != nil {
		return nil, err
	}
	arguments := []string{"-D", "data", fmt.Sprint("--port=", ports[0]), fmt.Sprint("--max_connections=", connectionCount+10)}
	if err := s.startProcess("postgres", append(arguments, postgresSettings...)...); err != nil {
		return nil, err
	}
	pool, err := pgxpool.New(ctx, fmt.Sprintf("postgres://postgres@127.0.0.1:%d/postgres?sslmode=disable&pool_max_conns=%d", ports[0], connectionCount))
	if err != nil {
		return nil, err
	}
	store := &postgresStore{pool: pool, lockSeed: maphash.MakeSeed()}
	if err = s.waitUntilReady(ctx, pool.Ping); err == nil {
		err = store.prepareDatabase(ctx, connectionCount)
	}
	if err != nil {
		pool.Close()
		return nil, err
	}
	return store, nil
}

// prepareDatabase creates the schema and opens all connections before the run.
func (p *postgresStore) prepareDatabase(ctx context.Context, connectionCount int) error {
	if _, err := p.pool.Exec(ctx, postgresSchema); err != nil {
		return err
	}
	for range connectionCount {
		connection, err := p.pool.Acquire(ctx)
		if err != nil {
			return err
		}
		defer connection.Release()
	}
	return nil
}

func (p *postgresStore) Close() error {
	p.pool.Close()
	return nil
}

// encodeQuery returns the arguments of match_events. The workloads' items
// have one type and one or two tags.
func encodeQuery(query dcb.Query, after uint64, itemAfter []uint64) []any {
	count := len(query.Items)
	types, firstTags, lastTags, afters := make([]string, count), make([]string, count), make([]string, count), make([]int64, count)
	for i, item := range query.Items {
		types[i], firstTags[i], lastTags[i], afters[i] = item.Types[0], item.Tags[0], item.Tags[len(item.Tags)-1], int64(after)
	}
	for i, position := range itemAfter {
		afters[i] = max(afters[i], int64(position))
	}
	return []any{types, firstTags, lastTags, afters}
}

// getLocks returns the keys for the event's tags and one tag per query item,
// sorted so that appends cannot deadlock.
func (p *postgresStore) getLocks(event *dcb.Event, query dcb.Query) (locks []int64) {
	tags := slices.Clone(event.Tags)
	for _, item := range query.Items {
		tags = append(tags, item.Tags[0])
	}
	for _, tag := range tags {
		locks = append(locks, int64(maphash.String(p.lockSeed, tag)))
	}
	slices.Sort(locks)
	return slices.Compact(locks)
}

func (p *postgresStore) appendEvent(ctx context.Context, request *dcb.AppendRequest) (uint64, error) {
	event, condition := &request.Events[0], request.Condition
	arguments := append(encodeQuery(condition.FailIfEventsMatch, condition.After, condition.ItemAfter),
		event.Type, event.Tags, event.GetQuantity(), event.Data, p.getLocks(event, condition.FailIfEventsMatch))
	var position int64
	if err := p.pool.QueryRow(ctx, "SELECT append_event($1, $2, $3, $4, $5, $6, $7, $8, $9)", arguments...).Scan(&position); err != nil {
		return 0, err
	}
	if position < 0 {
		return 0, &dcb.Error{Code: dcb.CodeConflict, Position: uint64(-position)}
	}
	return uint64(position), nil
}

// appendBatch is one call of a stored function, and one transaction.
func (p *postgresStore) appendBatch(ctx context.Context, batch []pendingAppend) error {
	count := len(batch)
	keys, tags, quantities, data := make([]string, count), make([]string, count), make([]int64, count), make([][]byte, count)
	var locks []int64
	for i, a := range batch {
		event := &a.Events[0]
		keys[i], tags[i], quantities[i], data[i] = a.IdempotencyKey, strings.Join(event.Tags, " "), event.GetQuantity(), event.Data
		for _, limit := range a.Limits {
			// The last tag of customer AND show is the show, whose lock covers both.
			locks = append(locks, int64(maphash.String(p.lockSeed, limit.Item.Tags[len(limit.Item.Tags)-1])))
		}
	}
	statement, arguments := "SELECT append_unique($1, $2, $3, $4, $5)", []any{batch[0].Events[0].Type, keys, tags, quantities, data}
	if len(locks) > 0 {
		slices.Sort(locks)
		c := newCounterBatch(batch)
		statement = "SELECT append_purchases($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11)"
		arguments = append(arguments, slices.Compact(locks), c.names, c.ruleEnds, c.counters, c.increments, c.maxima)
	}
	var verdicts []int64
	err := p.pool.QueryRow(ctx, statement, arguments...).Scan(&verdicts)
	setVerdicts(batch, verdicts)
	return err
}

func (p *postgresStore) readEvents(ctx context.Context, request *dcb.ReadRequest) ([]dcb.SequencedEvent, error) {
	return p.queryEvents(ctx, "SELECT DISTINCT ON (position) "+eventColumns+" FROM match_events($1, $2, $3, $4) ORDER BY position",
		encodeQuery(request.Query, request.After, request.ItemAfter)...)
}

func (p *postgresStore) readRange(ctx context.Context, after, last uint64) ([]dcb.SequencedEvent, error) {
	return p.queryEvents(ctx, "SELECT "+eventColumns+" FROM events WHERE position > $1 AND position <= $2 ORDER BY position", after, last)
}

func (p *postgresStore) queryEvents(ctx context.Context, statement string, arguments ...any) ([]dcb.SequencedEvent, error) {
	rows, err := p.pool.Query(ctx, statement, arguments...)
	if err != nil {
		return nil, err
	}
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (event dcb.SequencedEvent, err error) {
		err = row.Scan(&event.Position, &event.Type, &event.Tags, &event.Quantity, &event.Data)
		return event, err
	})
}

func (p *postgresStore) getHead(ctx context.Context) (head uint64, err error) {
	err = p.pool.QueryRow(ctx, "SELECT coalesce(max(position), 0) FROM events").Scan(&head)
	return head, err
}
