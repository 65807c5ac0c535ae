package proxy

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

// waitTimeout only ends a test that would otherwise hang.
const waitTimeout = time.Minute

const mainConfiguration = `user root; daemon off; master_process off; pid nginx.pid; events { worker_connections 1024; }
http {
  access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; scgi_temp_path .; uwsgi_temp_path .;
  %s
}`

// testGateway is an API server behind TCP relays that can withhold its responses.
type testGateway struct {
	isPaused, resetsConnections atomic.Bool
}

type testProxy struct {
	gateways               [3]testGateway
	store                  apitest.Store
	httpAddress            string
	grpcAddress, directory string
}

func openListener(t *testing.T) net.Listener {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// startProxy runs deploy/nginx.conf, in which it replaces the first of each pair of edits with the second.
func startProxy(t *testing.T, edits ...string) *testProxy {
	binary := os.Getenv("NGINX_BINARY")
	if binary == "" {
		t.Skip("NGINX_BINARY is not set; run .ci/proxy")
	}
	t.Parallel()
	documented, err := os.ReadFile("../../../deploy/nginx.conf")
	require.NoError(t, err)
	// nginx inherits its listeners, so that no other process can take their ports first.
	httpListener, grpcListener := openListener(t), openListener(t)
	p := &testProxy{httpAddress: httpListener.Addr().String(), grpcAddress: grpcListener.Addr().String(), directory: t.TempDir()}
	edits = append(edits, "8400", p.httpAddress, "8401", p.grpcAddress, "connect_timeout 1s", "connect_timeout 1m")
	for index := range p.gateways {
		gateway, server := &p.gateways[index], apitest.StartServer(t, p.store.NewLane(), api.Config{})
		edits = append(edits, fmt.Sprintf("db%d.example.com:7400", index+1), gateway.startRelay(t, strings.TrimPrefix(server.URL, "http://")),
			fmt.Sprintf("db%d.example.com:7401", index+1), gateway.startRelay(t, server.GRPCAddress))
	}
	for index := 0; index < len(edits); index += 2 {
		require.Contains(t, string(documented), edits[index])
	}
	configuration := fmt.Sprintf(mainConfiguration, strings.NewReplacer(edits...).Replace(string(documented)))
	require.NoError(t, os.WriteFile(filepath.Join(p.directory, "nginx.conf"), []byte(configuration), 0o600))
	command := exec.CommandContext(t.Context(), binary, "-p", p.directory, "-c", "nginx.conf", "-e", "error.log")
	command.Env, command.Stderr = []string{"NGINX=3;4;"}, t.Output()
	for _, listener := range []net.Listener{httpListener, grpcListener} {
		file, err := listener.(*net.TCPListener).File()
		require.NoError(t, err)
		defer file.Close()
		command.ExtraFiles = append(command.ExtraFiles, file)
	}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	return p
}

func (p *testProxy) connectClient(t *testing.T, retryTimeout time.Duration) (connected *client.Client) {
	require.Eventually(t, func() bool {
		connected, _ = client.Connect(t.Context(), client.Config{Endpoints: []string{p.grpcAddress}, DisableDiscovery: true, RetryTimeout: retryTimeout})
		return connected != nil
	}, waitTimeout, time.Millisecond)
	t.Cleanup(func() { require.NoError(t, connected.Close()) })
	return connected
}

func (g *testGateway) startRelay(t *testing.T, target string) (address string) {
	listener := openListener(t)
	go func() {
		for {
			incoming, err := listener.Accept()
			if err != nil {
				return
			}
			go g.relayConnection(incoming, target)
		}
	}()
	return listener.Addr().String()
}

func (g *testGateway) relayConnection(incoming net.Conn, target string) {
	defer incoming.Close()
	outgoing, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(outgoing, incoming)
		_ = outgoing.Close()
	}()
	for buffer := make([]byte, 32<<10); ; {
		byteCount, err := outgoing.Read(buffer)
		if err != nil || g.resetsConnections.Load() {
			return
		}
		if !g.isPaused.Load() {
			_, _ = incoming.Write(buffer[:byteCount]) // The copy above ends the connection.
		}
	}
}
