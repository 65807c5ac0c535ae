package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

const (
	programVariable = "RUN_PROJECTION"
	// nobodyID runs PostgreSQL, which refuses root.
	nobodyID   = 65534
	roundCount = 30
)

func TestMain(m *testing.M) {
	if os.Getenv(programVariable) != "" {
		main()
	}
	m.Run()
}

// postgres listens only on a socket in its directory.
type postgres struct {
	t         *testing.T
	directory string
}

func startPostgres(t *testing.T) *postgres {
	if os.Getenv("POSTGRES_BIN") == "" {
		t.Skip("POSTGRES_BIN is not set; run .ci/postgres")
	}
	// The parent of t.TempDir admits no other user.
	directory, err := os.MkdirTemp("", "postgres")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	if os.Geteuid() == 0 {
		require.NoError(t, os.Chown(directory, nobodyID, nobodyID))
	}
	p := &postgres{t, directory}
	p.runProgram("initdb", "--username=postgres", "--auth=trust", "--locale=C", "--no-sync")
	p.runProgram("pg_ctl", "start", "--log=log", "--options=-c listen_addresses= -k "+directory)
	t.Cleanup(func() { p.runProgram("pg_ctl", "stop", "--mode=immediate") })
	return p
}

func (p *postgres) runProgram(name string, arguments ...string) {
	command := exec.Command(filepath.Join(os.Getenv("POSTGRES_BIN"), name), append(arguments, "--pgdata=data")...)
	if command.Dir = p.directory; os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
	}
	output, err := command.CombinedOutput()
	require.NoError(p.t, err, "%s", output)
}

func (p *postgres) getURL() string { return "user=postgres host=" + p.directory }

// queryMap runs statements, of which the last selects keys and values.
func (p *postgres) queryMap(t require.TestingT, statements ...string) map[string]string {
	ctx, result := context.Background(), map[string]string{}
	database, err := pgx.Connect(ctx, p.getURL())
	require.NoError(t, err)
	defer database.Close(ctx)
	for _, statement := range statements[:len(statements)-1] {
		_, err := database.Exec(ctx, statement)
		require.NoError(t, err)
	}
	var key, value string
	rows, _ := database.Query(ctx, statements[len(statements)-1]) // ForEachRow reports the error.
	_, err = pgx.ForEachRow(rows, []any{&key, &value}, func() error {
		result[key] = value
		return nil
	})
	require.NoError(t, err)
	return result
}

func (p *postgres) startInstance(endpoint string) (kill func()) {
	command := exec.Command(os.Args[0])
	command.Env = []string{programVariable + "=1", "TAGSTORE_ENDPOINTS=" + endpoint, "DATABASE_URL=" + p.getURL()}
	require.NoError(p.t, command.Start())
	return func() {
		require.NoError(p.t, command.Process.Kill())
		require.EqualError(p.t, command.Wait(), "signal: killed")
	}
}

// requireEmail appends one purchase with data, and waits until an instance has stored it with expectedEmail.
func (p *postgres) requireEmail(data, expectedEmail string) {
	store := tagstoretest.Start(p.t)
	_, err := store.Client.Append(p.t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "TicketsPurchased", Data: []byte(data)}}})
	require.NoError(p.t, err)
	defer p.startInstance(store.GRPCAddress)()
	require.EventuallyWithT(p.t, func(attempt *assert.CollectT) {
		require.Equal(attempt, map[string]string{"1": expectedEmail}, p.queryMap(attempt, `SELECT position::text, email FROM purchases`))
	}, time.Minute, 50*time.Millisecond)
}

func TestNulCharacterDoesNotStopTheModel(t *testing.T) {
	startPostgres(t).requireEmail(`{"email": "a\u0000@example.com"}`, "a\uFFFD@example.com")
}

func TestInstanceTakesOverFromOneThatPausesInItsTransaction(t *testing.T) {
	database := startPostgres(t)
	database.queryMap(t, schema, `SELECT '', ''`)
	paused, err := pgx.Connect(t.Context(), database.getURL())
	require.NoError(t, err)
	defer paused.Close(t.Context())
	_, err = paused.Exec(t.Context(), `BEGIN; UPDATE projection_cursors SET cursor = 'uncommitted'`)
	require.NoError(t, err)
	database.requireEmail(`{"email": "a@example.com"}`, "a@example.com")
}

func TestEachEventTakesEffectOnceDespiteKillsAndErasures(t *testing.T) {
	database, store := startPostgres(t), tagstoretest.Start(t)
	// Slow statements and commits make most kills interrupt a transaction.
	database.queryMap(t, schema, `CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.002); RETURN NEW; END';
		CREATE TRIGGER delay_change BEFORE UPDATE ON show_sales FOR EACH ROW EXECUTE FUNCTION delay_row();
		CREATE CONSTRAINT TRIGGER delay_commit AFTER UPDATE ON show_sales INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION delay_row()`, `SELECT '', ''`)
	startInstance := func() (kill func()) { return database.startInstance(store.GRPCAddress) }
	instances := []func(){startInstance(), startInstance()}
	defer func() { instances[0](); instances[1]() }()

	emails, ticketCounts := map[string]string{}, map[int]int64{}
	positionsByCustomer := map[int][]string{}
	requireModel := func() {
		sales := map[string]string{}
		for show, count := range ticketCounts {
			sales[fmt.Sprint(show)] = fmt.Sprint(count)
		}
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			require.Equal(attempt, emails, database.queryMap(attempt, `SELECT position::text, coalesce(email, 'erased') FROM purchases`))
		}, time.Minute, 50*time.Millisecond)
		require.Equal(t, sales, database.queryMap(t, `SELECT show, ticket_count::text FROM show_sales`))
	}
	for round := range roundCount {
		for customer := range 10 {
			show, count, email := rand.N(3), 1+rand.Int64N(5), fmt.Sprintf("customer%d@example.com", customer)
			result, err := store.Client.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{
				Type: "TicketsPurchased", Tags: []string{fmt.Sprint("show:", show), fmt.Sprint("customer:", customer)}, Quantity: &count, Data: fmt.Appendf(nil, `{"email": %q}`, email),
			}}})
			require.NoError(t, err)
			position := fmt.Sprint(result.FirstPosition)
			emails[position], positionsByCustomer[customer] = email, append(positionsByCustomer[customer], position)
			ticketCounts[show] += count
		}
		time.Sleep(rand.N(100 * time.Millisecond))
		instances[round%2]()
		instances[round%2] = startInstance()
		switch round % 10 {
		case 3:
			database.runProgram("pg_ctl", "restart", "--mode=immediate", "--log=log")
		case 7:
			// The model then has copies of what is erased.
			requireModel()
			customer := round / 10
			_, err := store.Client.Erase(t.Context(), dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{fmt.Sprint("customer:", customer)}}}}, Confirm: true})
			require.NoError(t, err)
			for _, position := range positionsByCustomer[customer] {
				emails[position] = "erased"
			}
		}
	}
	requireModel()

	t.Log("A rebuild reads the erased events without their data, and gives the same model.")
	instances[0]()
	instances[1]()
	database.queryMap(t, `DROP TABLE projection_cursors, purchases, show_sales`, `SELECT '', ''`)
	instances[0], instances[1] = startInstance(), startInstance()
	requireModel()
}
