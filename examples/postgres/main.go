// Command postgres keeps a read model in PostgreSQL, on which each event takes effect exactly once.
//
// An update's changes and its cursor commit in one transaction, on the condition that the stored cursor is
// the one that the update follows. So any number of instances may run, and may be killed at any time.
package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"io"
	"log"
	"os"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/examples/internal/example"
)

const restartDelay = 250 * time.Millisecond

// A paused instance keeps its lock on the cursor. The others stop waiting for it, restart, and end its session, which rolls back.
const takeoverStatements = `SET lock_timeout = '3s';
	SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
	WHERE datname = current_database() AND usename = current_user AND relation = to_regclass('projection_cursors') AND mode = 'RowExclusiveLock'
		AND wait_event_type = 'Client' AND state_change < now() - interval '3s'`

//go:embed schema.sql
var schema string

// query includes erasures, because the read model copies personal data.
var query = dcb.Query{Items: []dcb.QueryItem{{Types: []string{"TicketsPurchased"}}}, IncludesErasures: true}

// toText replaces U+0000, which PostgreSQL's type text cannot store.
func toText(value string) string { return strings.ReplaceAll(value, "\x00", "\uFFFD") }

// queueChanges takes the show from a tag and the count from the quantity, since an erasure keeps those.
func queueChanges(batch *pgx.Batch, event dcb.SequencedEvent) error {
	if erasure, isTombstone := event.GetErasure(); isTombstone {
		batch.Queue(`UPDATE purchases SET email = NULL WHERE position = $1`, erasure.Position)
		return nil
	}
	var purchase struct{ Email *string }
	if len(event.Data) > 0 { // An erased event has none.
		if err := json.Unmarshal(event.Data, &purchase); err != nil {
			return dcb.Errorf(dcb.CodeInvalidArgument, "the event at position %d has invalid data: %v", event.Position, err)
		}
	}
	if purchase.Email != nil {
		*purchase.Email = toText(*purchase.Email)
	}
	batch.Queue(`INSERT INTO purchases VALUES ($1, $2)`, event.Position, purchase.Email)
	for _, tag := range event.Tags {
		if show, isShow := strings.CutPrefix(tag, "show:"); isShow {
			batch.Queue(`INSERT INTO show_sales VALUES ($1, $2)
				ON CONFLICT (show) DO UPDATE SET ticket_count = show_sales.ticket_count + $2`, toText(show), event.GetQuantity())
		}
	}
	return nil
}

// applyUpdate moves the cursor first. The lock on its row makes other instances wait, and then fail the condition.
func applyUpdate(ctx context.Context, transaction pgx.Tx, previousCursor string, update dcb.Update) error {
	moved, err := transaction.Exec(ctx, `UPDATE projection_cursors SET cursor = $1 WHERE name = 'sales' AND cursor = $2`, update.Cursor, previousCursor)
	if err != nil {
		return err
	}
	if moved.RowsAffected() == 0 {
		return errors.New("another instance has moved the cursor")
	}
	var batch pgx.Batch
	for _, event := range update.Events {
		if err := queueChanges(&batch, event); err != nil {
			return err
		}
	}
	return transaction.SendBatch(ctx, &batch).Close()
}

// followEvents returns at the first error. A failed commit may have taken effect, and only the stored cursor tells.
func followEvents(ctx context.Context, store *client.Client) error {
	database, err := pgx.Connect(ctx, os.Getenv("DATABASE_URL"))
	if err != nil {
		return err
	}
	defer database.Close(ctx)
	for _, statements := range []string{takeoverStatements, schema} {
		if _, err := database.Exec(ctx, statements); err != nil {
			return err
		}
	}
	var cursor string
	if err := database.QueryRow(ctx, `SELECT cursor FROM projection_cursors WHERE name = 'sales'`).Scan(&cursor); err != nil {
		return err
	}
	for update, err := range store.Subscribe(ctx, dcb.SubscribeRequest{Query: query, Cursor: cursor}) {
		if err == nil && update.Cursor != cursor {
			err = pgx.BeginFunc(ctx, database, func(transaction pgx.Tx) error { return applyUpdate(ctx, transaction, cursor, update) })
		}
		if err != nil {
			return err
		}
		cursor = update.Cursor
	}
	return ctx.Err()
}

func runProjection(ctx context.Context, store *client.Client, _ io.Writer) error {
	for ; ctx.Err() == nil; time.Sleep(restartDelay) {
		err := followEvents(ctx, store)
		// After cluster_changed the tables may have events that a restore has lost. Drop them to rebuild the model.
		if refusal, isRefusal := errors.AsType[*dcb.Error](err); isRefusal && !refusal.Code.IsTransient() {
			return err
		}
		log.Printf("restarting from the stored cursor: %v", err)
	}
	return ctx.Err()
}

func main() { example.RunMain(runProjection) }
