package connlimit

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	"github.com/wildgate/tagstore/internal/runtime/memory"
)

// pipeListener accepts one in-memory connection per call, so that tests can use a virtual clock.
type pipeListener struct {
	net.Listener
	lastClient net.Conn
}

func (l *pipeListener) Accept() (server net.Conn, _ error) {
	server, l.lastClient = net.Pipe()
	return server, nil
}

type testConnection struct {
	*Connection
	client net.Conn
}

func acceptConnection(t *testing.T, limiter *Limiter) testConnection {
	inner := &pipeListener{}
	accepted, err := limiter.WrapListener(inner).Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	return testConnection{Find(accepted), inner.lastClient}
}

func (c testConnection) isOpen() bool { return c.client.SetDeadline(time.Time{}) == nil }

func (c testConnection) receiveBytes(byteCount int) error {
	go func() { _, _ = c.client.Write(make([]byte, byteCount)) }()
	_, err := io.ReadFull(c, make([]byte, byteCount))
	return err
}

func TestOldestAnonymousConnectionIsReplacedAfterItsGracePeriod(t *testing.T) {
	for name, config := range map[string]Config{
		"descriptors": {MaxCount: 3, AnonymousMemory: memory.NewFixedShare(1 << 30)},
		"memory":      {MaxCount: 100, AnonymousMemory: memory.NewFixedShare(2 * plainCost * acceptBudgetDivisor)},
	} {
		synctest.Test(t, func(t *testing.T) {
			limiter, start := New(config), time.Now()
			authenticated := acceptConnection(t, limiter)
			require.NoError(t, authenticated.Authenticate(t.Context()))
			older, newer := acceptConnection(t, limiter), acceptConnection(t, limiter)
			require.Zero(t, time.Since(start), name)
			acceptConnection(t, limiter)
			require.Equal(t, minGracePeriod, time.Since(start), name)
			require.Equal(t, []bool{true, false, true}, []bool{authenticated.isOpen(), older.isOpen(), newer.isOpen()}, name)
		})
	}
}

func TestSlowHandshakeOfRealClientExtendsTheGracePeriodTemporarily(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handshakeDuration = minGracePeriod / 2
		limiter := New(Config{MaxCount: 2, AnonymousMemory: memory.NewFixedShare(1 << 30)})
		slow := acceptConnection(t, limiter)
		time.Sleep(handshakeDuration)
		require.NoError(t, slow.Authenticate(t.Context()))
		acceptConnection(t, limiter)
		for _, expected := range []time.Duration{graceFactor * handshakeDuration, minGracePeriod} {
			start := time.Now()
			acceptConnection(t, limiter)
			require.Equal(t, expected, time.Since(start))
		}
	})
}

func TestLargeAnonymousUploadIsStoppedWhileOthersProceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget = 32 << 20
		limiter, start := New(Config{MaxCount: 100, AnonymousMemory: memory.NewFixedShare(budget)}), time.Now()
		uploader, results := acceptConnection(t, limiter), make(chan error)
		go func() { results <- uploader.receiveBytes(budget / costPerByte) }()
		synctest.Wait()
		other := acceptConnection(t, limiter)
		require.NoError(t, other.receiveBytes(4000))
		require.NoError(t, other.Authenticate(t.Context()))
		require.NoError(t, other.receiveBytes(budget))
		require.Zero(t, time.Since(start))
		require.ErrorIs(t, <-results, net.ErrClosed)
		require.Zero(t, limiter.totalCost)
	})
}

func TestOnlyFinishedAnonymousRequestsAreRefunded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		probe := acceptConnection(t, New(Config{MaxCount: 100, AnonymousMemory: memory.NewFixedShare(1 << 20)}))
		runRequest := func() bool {
			probe.BeginRequest()
			defer probe.RefundCharges()
			defer probe.EndRequest()
			return probe.ChargeRequest(t.Context(), largeCost/2)
		}
		for range 100 {
			require.True(t, runRequest())
		}
		probe.BeginRequest()
		require.True(t, runRequest())
		require.False(t, runRequest())
		require.False(t, probe.isOpen())
	})
}

func TestNewClientDisplacesIdleAndThenSilentConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(Config{MaxCount: 4, AnonymousMemory: memory.NewFixedShare(1 << 30)})
		openStream := func() (testConnection, error) {
			opened := acceptConnection(t, limiter)
			require.NoError(t, opened.receiveBytes(1))
			opened.BeginRequest()
			return opened, opened.Authenticate(t.Context())
		}
		active, _ := openStream()
		silent, _ := openStream()
		idle, _ := openStream()
		idle.EndRequest()
		_, err := openStream()
		require.NoError(t, err)
		require.False(t, idle.isOpen())

		refused, err := openStream()
		require.ErrorIs(t, err, ErrTooManyConnections)
		time.Sleep(minSilence)
		for candidate := range limiter.authenticated {
			if candidate != silent.Connection {
				candidate.recordRead()
			}
		}
		require.NoError(t, refused.Authenticate(t.Context()))
		require.Equal(t, []bool{true, false}, []bool{active.isOpen(), silent.isOpen()})
	})
}

func TestCredentialWithFewConnectionsDisplacesOneWithNearlyAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxCount = 80
		limiter := New(Config{MaxCount: 1000, AnonymousMemory: memory.NewFixedShare(1 << 30), AuthenticatedMemory: memory.NewFixedShare(maxCount * plainCost)})
		countStreams := func(credential context.Context) (streamCount int) {
			for ; ; streamCount++ {
				opened := acceptConnection(t, limiter)
				if opened.BeginRequest(); opened.Authenticate(credential) != nil {
					return streamCount
				}
			}
		}
		light, cancel := context.WithCancel(t.Context())
		defer cancel()
		require.Equal(t, maxCount, countStreams(t.Context()))
		require.Equal(t, maxCount/8, countStreams(light))
		require.Zero(t, countStreams(t.Context()))
		require.Equal(t, maxCount, limiter.GetStatistics().AuthenticatedCount)
	})
}

func TestConnectionEndsWithAnyCredentialThatItUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(Config{MaxCount: 100, AnonymousMemory: memory.NewFixedShare(1 << 30)})
		credential, revoke := context.WithCancel(t.Context())
		used := acceptConnection(t, limiter)
		require.NoError(t, used.Authenticate(credential))
		require.NoError(t, used.Authenticate(t.Context()))
		revoke()
		synctest.Wait()
		require.False(t, used.isOpen())
		require.Zero(t, limiter.GetStatistics().AuthenticatedCount)
	})
}

func TestReadOnReadyReturnsDataAndThenEOF(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer inner.Close()
	client, err := net.Dial("tcp", inner.Addr().String())
	require.NoError(t, err)
	accepted, err := New(Config{MaxCount: 2, AnonymousMemory: memory.NewFixedShare(1 << 30)}).WrapListener(inner).Accept()
	require.NoError(t, err)
	defer accepted.Close()
	for _, expected := range []string{"anonymous", "authenticated"} {
		_, err = io.WriteString(client, expected)
		require.NoError(t, err)
		buffer, byteCount, err := Find(accepted).ReadOnReady(100, mem.DefaultBufferPool())
		require.NoError(t, err)
		require.Equal(t, expected, string((*buffer)[:byteCount]))
		require.NoError(t, Find(accepted).Authenticate(t.Context()))
	}
	require.NoError(t, client.Close())
	_, _, err = Find(accepted).ReadOnReady(100, mem.DefaultBufferPool())
	require.ErrorIs(t, err, io.EOF)
}

func TestBytesStayChargedWhileAnEarlierRequestIsOpen(t *testing.T) {
	probe := acceptConnection(t, New(Config{MaxCount: 100, AnonymousMemory: memory.NewFixedShare(1 << 20)}))
	const requestCost, byteCount = 1000, 100
	startRequest := func() context.CancelFunc {
		lifetime, cancel := context.WithCancel(t.Context())
		require.True(t, probe.ChargeRequest(lifetime, requestCost))
		require.NoError(t, probe.receiveBytes(byteCount))
		return cancel
	}
	endFirst := startRequest()
	startRequest()()
	startRequest()()
	require.EqualValues(t, plainCost+2*requestCost+3*byteCount*costPerByte, probe.cost)
	endFirst()
	startRequest()()
	require.EqualValues(t, plainCost+requestCost+byteCount*costPerByte, probe.cost)
}
