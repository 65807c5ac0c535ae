package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/wildgate/tagstore/internal/cluster/lane"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/console"
	"github.com/wildgate/tagstore/internal/server/standby"
	"github.com/wildgate/tagstore/internal/server/tracing"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// shutdownTimeout bounds the wait for calls in flight.
const shutdownTimeout = 5 * time.Second

func (n *Node) startServers() error {
	advertisedHost, _, err := net.SplitHostPort(n.info.HTTPAddress)
	if err != nil {
		return err
	}
	recorder, err := tracing.NewRecorder(n.config.Logger, n.config.SlowRequestThreshold, string(n.info.ID), n.config.Version)
	if err != nil {
		return err
	}
	n.addCleanup(recorder.Close)
	n.deciders.BackupTimePath = filepath.Join(n.config.DataDirectory, "last-backup")
	config := api.Config{
		GetStatus:         n.GetStatus,
		Memory:            n.memory,
		GetClusterID:      n.getClusterID,
		GetClusterVersion: n.versionMarker.GetVersion,
		GetHistories:      n.getHistories,
		IsReady:           n.IsReady,
		Tokens:            n.credentials.initialTokens,
		AdmitTokenBinding: n.admitTokenBinding,
		Logger:            n.config.Logger,
		TLS:               n.credentials.newClientTLS(),
		Registry:          n.newRegistry(),
		GetRouting:        n.getRouting,
		HealthMetrics:     n.newHealthRegistry(),
		AllowedHosts:      []string{advertisedHost},
	}
	config.IsReadyExceptForRestore = n.isReadyExceptForRestore
	for _, started := range n.lanes {
		config.Lanes = append(config.Lanes, lane.NewBackend(started.machine, started.loop.Post, &recorder.Observer))
	}
	if len(n.lanes) > 0 {
		config.IssueCallScope, config.GetFenceToken = n.issueCallScope, n.getFenceToken
		config.Archive = lane.NewArchive(n.lanes[0].machine, n.lanes[0].loop.Post)
		config.Writer, config.RequestSourceTombstones = n.startFollower(config.Archive), standby.RequestTombstones
	}
	server := api.New(config)
	n.listEndpoints = server.ListEndpoints
	n.addCleanup(n.credentials.startReloading(n.info.ID, server.ReplaceTokens, n.offerTokenBindings))
	config.Registry.MustRegister(prometheus.CollectorFunc(func(sink chan<- prometheus.Metric) {
		n.credentials.collectMetrics(sink)
		n.collectConnectionMetrics(sink)
	}))
	routing := n.newRoutingService()
	routing.Register(server.Registrar(api.RightAppend))
	tagstorev1.RegisterMonitoringServer(server.Registrar(api.RightAppend), n.deciders)
	workers := n.newWorkerHost()
	workers.Register(server)
	n.registerAdminHandlers(server)
	webConsole := console.New(console.Config{GetStatus: n.GetStatus, GetLocalFigures: n.getLocalFigures, Metrics: config.Registry, PeerTLS: n.credentials.newConsoleTLS()})
	webConsole.Register(server)
	n.addCleanup(webConsole.Close)
	if n.config.EnablePprof {
		server.Handle("GET /debug/pprof/", api.RightAdmin, http.HandlerFunc(pprof.Index))
		server.Handle("GET /debug/pprof/profile", api.RightAdmin, http.HandlerFunc(pprof.Profile))
		server.Handle("GET /debug/pprof/trace", api.RightAdmin, http.HandlerFunc(pprof.Trace))
	}

	n.startBalancer(server)
	httpServer := server.NewHTTPServer()
	n.startHTTPServer(httpServer)
	go func() { n.reportServerExit("gRPC", server.GRPCServer().Serve(n.listeners.grpc)) }()
	n.addCleanup(func() {
		workers.Close()
		routing.Close()
		server.Close()
		stopServers(httpServer, server.GRPCServer())
	})
	return nil
}

func (n *Node) startHTTPServer(server *http.Server) {
	server.ErrorLog = slog.NewLogLogger(n.config.Logger.Handler(), slog.LevelDebug)
	serve := server.Serve
	if server.TLSConfig != nil {
		serve = func(listener net.Listener) error { return server.ServeTLS(listener, "", "") }
	}
	go func() { n.reportServerExit("HTTP", serve(n.listeners.http)) }()
}

func (n *Node) reportServerExit(name string, err error) {
	if !n.stopping.Load() {
		n.reportFailure(fmt.Errorf("%s server: %w", name, err))
	}
}

func stopServers(httpServer *http.Server, grpcServer *grpc.Server) {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	context.AfterFunc(ctx, grpcServer.Stop)
	var group sync.WaitGroup
	group.Go(grpcServer.GracefulStop)
	if httpServer.Shutdown(ctx) != nil {
		_ = httpServer.Close() // Its listener is closed already.
	}
	group.Wait()
}
