package main

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
	"github.com/wildgate/tagstore/internal/server/node"
)

func newServeCommand() *cobra.Command {
	config := node.NewDefaultConfig()
	config.Version = getVersion()
	var logLevel slog.Level
	var logFormat string
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one node",
		Long: "Run one node. It joins the cluster of its seeds; `tagstore init` creates a new cluster.\n\n" +
			"A setting comes from its flag, else from the environment (TAGSTORE_DATA_DIR for --data-dir),\nelse from the --config file. SIGHUP reloads the certificates and the tokens.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			hangups := notifyHangups()
			if err := applySettings(command.Flags()); err != nil {
				return err
			}
			if config.Logger, err = newLogger(command.ErrOrStderr(), logFormat, logLevel); err != nil {
				return err
			}
			return runNode(command, config, hangups)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.String(configFlagName, "", "YAML file whose keys are the names of these flags")
	registerNodeFlags(flags, &config)
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "minimum `level`: debug, info, warn or error")
	flags.StringVar(&logFormat, "log-format", "text", "text or json")
	return command
}

// getNodeMemoryBytes returns the memory of a serve command with these arguments, in this process's environment.
func getNodeMemoryBytes(serveArguments []string) (int64, error) {
	flags := newServeCommand().Flags()
	memory := flags.Lookup("memory").Value.(*byteSize)
	addFlagChecks(flags)
	if err := flags.Parse(serveArguments); err != nil {
		return 0, fmt.Errorf("flags for serve: %w", err)
	}
	err := applySettings(flags)
	return int64(*memory), err
}

func registerNodeFlags(flags *pflag.FlagSet, config *node.Config) {
	flags.StringVar(&config.DataDirectory, "data-dir", config.DataDirectory, "directory of this node's data")
	flags.StringVar(&config.HTTPAddress, "http-address", config.HTTPAddress, "listener for HTTP, metrics and operator requests")
	flags.StringVar(&config.GRPCAddress, "grpc-address", config.GRPCAddress, "listener for gRPC")
	flags.StringVar(&config.PeerAddress, "peer-address", config.PeerAddress, "listener for other nodes")
	flags.StringVar(&config.AdvertiseAddress, "advertise-address", "", "HOST or HOST:PORT that other nodes dial; the node's permanent ID (default: --peer-address)")
	flags.StringSliceVar(&config.Seeds, "join", nil, "peer addresses of some other nodes")
	flags.StringSliceVar(&config.Roles, "roles", config.Roles, "roles that this node may take")
	flags.StringVar(&config.Zone, "zone", "", "failure domain above the machine")
	flags.StringVar(&config.Machine, "machine", config.Machine, "failure domain of nodes that share hardware")
	flags.Var((*byteSize)(&config.MemoryBytes), "memory", "memory for caches, queues and garbage collection")
	flags.BoolVar(&config.PreallocateMemory, "preallocate-memory", true, fmt.Sprintf("map the heap in huge pages at start, if %d times --memory are available", node.MinAvailableMemoryFactor))
	flags.IntVar(&config.LaneCount, "gateway-lanes", config.LaneCount, "gateway state machines, each using up to one core")
	flags.DurationVar(&config.DeadTimeout, "dead-timeout", placement.DefaultDeadTimeout, "downtime after which a node's replicas and vote move elsewhere")
	flags.StringVar(&config.TLSCertificateFile, "tls-cert", "", "PEM certificate presented to clients and peers")
	flags.StringVar(&config.TLSKeyFile, "tls-key", "", "PEM private key of --tls-cert")
	flags.StringVar(&config.TLSAuthorityFile, "tls-ca", "", "PEM certificate authority that signs the certificates of peers")
	flags.StringVar(&config.TokensFile, "tokens-file", "", "YAML list of client tokens")
	flags.BoolVar(&config.Insecure, "insecure", false, "allow listeners beyond loopback without TLS and tokens")
	flags.BoolVar(&config.EnablePprof, "pprof", false, "serve /debug/pprof/ to admin tokens")
	flags.DurationVar(&config.SlowRequestThreshold, "slow-request-threshold", config.SlowRequestThreshold, "duration from which a request is logged; 0 logs none")
	setFlagRule(flags, allowEmpty, "advertise-address", "join", "zone", "machine")
	setFlagRule(flags, refuseZero, "dead-timeout")
	// dev and verify set these for each node, and the flags that follow theirs may override them.
	setFlagRule(flags, allowRepetition, "http-address", "grpc-address", "peer-address", "advertise-address", "machine", "preallocate-memory")
}

func newLogger(output io.Writer, format string, level slog.Level) (*slog.Logger, error) {
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Value.Kind() == slog.KindTime {
			return slog.String(attribute.Key, string(jsonapi.AppendTimestamp(nil, attribute.Value.Time())))
		}
		return attribute
	}}
	switch strings.ToLower(format) {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	}
	return nil, fmt.Errorf("log-format: %q is neither text nor json", format)
}

// notifyHangups keeps SIGHUP from ending the process, until it exits. One that
// arrives during a start or a reload stays in the channel.
func notifyHangups() <-chan os.Signal {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	return hangups
}

func runNode(command *cobra.Command, config node.Config, hangups <-chan os.Signal) error {
	node.TuneGarbageCollector(config.MemoryBytes, config.PreallocateMemory, config.DataDirectory)
	running, err := node.Start(config)
	if err != nil {
		return err
	}
	for {
		select {
		case <-hangups:
			running.ReloadCredentials()
		case cause := <-running.HistoryChanges():
			config.Logger.Warn("restarting the node", "cause", cause)
			if running, err = running.Restart(); err != nil {
				return err
			}
		case err := <-running.Failures():
			// After a failed fsync or a broken invariant nothing more may be
			// written, so the process ends as in a crash.
			return err
		case <-command.Context().Done():
			config.Logger.Info("node is shutting down")
			return running.Stop()
		}
	}
}
