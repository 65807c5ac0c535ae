// Package verify tests a real cluster against the documented guarantees. It runs
// random operations through the public client, injects faults, requires progress
// after each, and checks the recorded history.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/internal/testing/history"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/verify/workload"
)

// The defaults of Config.
const (
	// MinNodeCount is the smallest cluster that tolerates a fault.
	MinNodeCount           = 3
	DefaultWorkerCount     = 64
	DefaultRate            = 2000
	DefaultRecoveryTimeout = time.Minute
)

const progressInterval = 5 * time.Second

// Config describes a run. Zero values select the defaults.
type Config struct {
	// Client selects an existing, empty cluster if it has Endpoints. Faults must
	// then come from outside, and Cluster and Schedule are ignored.
	Client client.Config
	// Cluster describes the local cluster. Its Directory is required.
	Cluster  localcluster.Config
	Schedule []Fault
	// Duration is the time for which traffic continues after the schedule.
	Duration time.Duration
	// Seed drives all random choices. Process scheduling is not reproducible.
	Seed        uint64
	WorkerCount int
	// Rate bounds the operations per second of all workers together.
	Rate int
	// IsolatesDeciders registers the deciders without TrustsPeers, so that they pass locks instead of commands.
	IsolatesDeciders bool
	// Erases adds appends of personal data and their erasures. It requires a local cluster, whose files it searches at the end.
	Erases bool
	// HasStandby adds a standby with faults of its own, and promotes it at the end. It requires a local cluster.
	HasStandby bool
	// RecoveryTimeout is the time without a required progress that counts as a stall.
	RecoveryTimeout time.Duration
	// HistoryPath, if set, receives the history as gzip-compressed JSON Lines.
	HistoryPath string
	Progress    io.Writer
}

// Report is the result of a run.
type Report struct {
	history.Report
	// FaultCounts counts, by kind, the faults from which the cluster recovered.
	FaultCounts map[string]int `json:"faultCounts"`
	// ErasureCount counts the successful erasures.
	ErasureCount int `json:"erasureCount,omitempty"`
}

func (c *Config) applyDefaults() error {
	c.WorkerCount, c.Rate = cmp.Or(c.WorkerCount, DefaultWorkerCount), cmp.Or(c.Rate, DefaultRate)
	c.RecoveryTimeout = cmp.Or(c.RecoveryTimeout, DefaultRecoveryTimeout)
	c.Cluster.NodeCount = cmp.Or(c.Cluster.NodeCount, MinNodeCount)
	if c.Progress == nil {
		c.Progress = io.Discard
	}
	if c.WorkerCount < 0 || c.Rate < 0 || c.RecoveryTimeout < 0 {
		return fmt.Errorf("worker count %d, rate %d and recovery timeout %s must all be positive", c.WorkerCount, c.Rate, c.RecoveryTimeout)
	}
	if c.Cluster.NodeCount < MinNodeCount {
		return fmt.Errorf("node count is %d; tolerating a fault requires at least %d", c.Cluster.NodeCount, MinNodeCount)
	}
	return nil
}

// Run returns an error for every violation, stall, or node that failed by
// itself. After a stall it still checks the history, if the log is readable.
func Run(ctx context.Context, config Config) (Report, error) {
	report := Report{FaultCounts: map[string]int{}}
	if err := config.applyDefaults(); err != nil {
		return report, err
	}
	traffic := newLoad(&config)
	var faults *injector
	if len(config.Client.Endpoints) == 0 {
		var err error
		if faults, err = startInjector(ctx, &config, traffic); err != nil {
			return report, err
		}
		defer faults.cluster.Stop()
		config.Client.Endpoints = faults.cluster.GRPCEndpoints()
	}
	var follower *standbyRun
	if config.HasStandby && faults != nil {
		var err error
		if follower, err = startStandbyRun(ctx, faults); err != nil {
			return report, err
		}
		defer follower.stopRun()
	}
	defer traffic.closeClients()
	if err := traffic.connectClients(ctx); err != nil {
		return report, err
	}

	progressErr := runTraffic(ctx, traffic, faults, follower, report.FaultCounts)
	var directories []string
	finalStore := traffic.applications[0].client
	if follower != nil && progressErr == nil {
		progressErr = follower.compareLogs(ctx, finalStore)
		directories, finalStore, report.FaultCounts["standby"] = follower.listDirectories(), follower.client, follower.faultCount
	}
	if config.Erases && faults != nil && progressErr == nil {
		for _, member := range faults.members {
			directories = append(directories, faults.cluster.Nodes()[member].DataDirectory)
		}
		report.ErasureCount, progressErr = traffic.eraser.checkErasures(ctx, directories)
	}
	fmt.Fprintln(config.Progress, "reading the log and checking the history")
	logErr := traffic.recordFinalLog(ctx, finalStore)
	if logErr == nil {
		report.Report = traffic.history.Check(workload.TransferRule{})
	}
	return report, errors.Join(report.Err(), progressErr, logErr, writeHistoryFile(config.HistoryPath, traffic.history))
}

// runTraffic returns the first stall. faults is nil for an existing cluster, and follower without a standby.
func runTraffic(ctx context.Context, traffic *load, faults *injector, follower *standbyRun, faultCounts map[string]int) error {
	traffic.startTraffic(ctx)
	defer traffic.stopTraffic()
	if faults != nil {
		if err := faults.runSchedule(ctx, faultCounts); err != nil {
			return err
		}
	}
	for end := time.Now().Add(traffic.config.Duration); time.Now().Before(end) && ctx.Err() == nil; {
		sleepFor(ctx, min(progressInterval, time.Until(end)))
		fmt.Fprintf(traffic.config.Progress, "%7.1fs  head %d\n", traffic.getTime().Seconds(), traffic.head.Load())
	}
	if err := traffic.waitForApplications(ctx); err != nil || faults == nil {
		return err
	}
	if follower != nil {
		if err := follower.promoteStandby(ctx); err != nil {
			return err
		}
	}
	traffic.stopTraffic()
	return faults.waitForSettlement(ctx, follower != nil)
}
