package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

const (
	startTimeout = time.Minute
	stopTimeout  = 10 * time.Second
	pollInterval = 100 * time.Millisecond
)

// installPeers installs the servers that prefix/bin lacks. PostgreSQL and Valkey come
// from conda-forge. etcd and NATS are built from the Go modules in the directories of
// those names, which pin each server with that release's own dependencies.
func installPeers(ctx context.Context, prefix string) error {
	// "micromamba create --yes" would replace an existing environment.
	action := "install"
	if _, err := os.Stat(prefix); err != nil {
		action = "create"
	}
	condaCommand := []string{"micromamba", action, "--yes", "--prefix", prefix, "--channel", "conda-forge", "postgresql", "valkey-server"}
	binaries := filepath.Join(prefix, "bin")
	for _, server := range []struct {
		program string
		command []string
	}{
		{"postgres", condaCommand},
		{"valkey-server", condaCommand},
		{"etcd", []string{"go", "build", "-C", "etcd", "-o", filepath.Join(binaries, "etcd"), "go.etcd.io/etcd/server/v3"}},
		{"nats-server", []string{"go", "build", "-C", "nats", "-o", filepath.Join(binaries, "nats-server"), "github.com/nats-io/nats-server/v2"}},
	} {
		if _, err := os.Stat(filepath.Join(binaries, server.program)); err == nil {
			continue
		}
		if err := runInstaller(ctx, server.command[0], server.command[1:]...); err != nil {
			return err
		}
	}
	return nil
}

func runInstaller(ctx context.Context, program string, arguments ...string) error {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Stdout, command.Stderr = os.Stderr, os.Stderr
	if err := command.Run(); err != nil {
		return fmt.Errorf("%v: %w", command, err)
	}
	return nil
}

// findFreePorts returns count distinct loopback ports that were free just now.
func findFreePorts(count int) ([]int, error) {
	ports := make([]int, count)
	for i := range ports {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		ports[i] = listener.Addr().(*net.TCPAddr).Port
	}
	return ports, nil
}

// servers holds the processes and the data directory of one peer.
type servers struct {
	prefix, directory string
	// credential is the user that runs the processes, or nil for the current one.
	credential *syscall.Credential
	processes  []*exec.Cmd
}

func (s *servers) getLogPath() string { return filepath.Join(s.directory, "log") }

func (s *servers) buildCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(s.prefix, "bin", program), arguments...)
	command.Dir, command.SysProcAttr = s.directory, &syscall.SysProcAttr{Credential: s.credential}
	return command
}

func (s *servers) startProcess(program string, arguments ...string) error {
	log, err := os.OpenFile(s.getLogPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	process := s.buildCommand(program, arguments...)
	process.Stdout, process.Stderr = log, log
	if err := process.Start(); err != nil {
		return err
	}
	s.processes = append(s.processes, process)
	return nil
}

func (s *servers) waitUntilReady(ctx context.Context, probe func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for err := probe(ctx); err != nil; err = probe(ctx) {
		if ctx.Err() != nil {
			log, logErr := os.ReadFile(s.getLogPath())
			return fmt.Errorf("the server did not become ready: %w\n%s", errors.Join(err, logErr), log)
		}
		time.Sleep(pollInterval)
	}
	return nil
}

// Close stops the processes and deletes their data.
func (s *servers) Close() error {
	// A process may have exited already, and its exit status does not matter.
	for _, process := range s.processes {
		_ = process.Process.Signal(os.Interrupt)
		defer time.AfterFunc(stopTimeout, func() { _ = process.Process.Signal(syscall.SIGQUIT) }).Stop()
	}
	for _, process := range s.processes {
		_ = process.Wait()
	}
	return os.RemoveAll(s.directory)
}
