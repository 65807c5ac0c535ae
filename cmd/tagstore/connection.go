package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
)

const defaultEndpoint = "127.0.0.1:7401"

// connectionFlags holds the flags of every command that acts as a client.
type connectionFlags struct {
	flags     *pflag.FlagSet
	endpoints []string
	token     string
	clusterID string
	useTLS    bool
	caFile    string
	// disableDiscovery is set by commands that address one particular node.
	disableDiscovery bool
}

func (f *connectionFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringSliceVar(&f.endpoints, "endpoints", nil, "gRPC addresses, as `HOST:PORT,...` (default $TAGSTORE_ENDPOINTS, or "+defaultEndpoint+")")
	command.Flags().StringVar(&f.clusterID, "cluster-id", "", "refuse a cluster with another `ID` than the one from which the positions come (default $TAGSTORE_CLUSTER_ID)")
	f.registerCredentials(command)
}

func (f *connectionFlags) registerCredentials(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.token, "token", "", "bearer token (default $TAGSTORE_TOKEN)")
	flags.BoolVar(&f.useTLS, "tls", false, "use TLS with the system's certificate authorities")
	flags.StringVar(&f.caFile, "tls-ca", "", "use TLS with the certificate authority in this PEM `file` (default $TAGSTORE_TLS_CA)")
	setFlagRule(flags, allowEmpty, "token")
	f.flags = flags
}

// applyEnvironment fills the flags that the command line omits, without marking them as
// given: bench uses an existing cluster only with an explicit --endpoints.
func (f *connectionFlags) applyEnvironment() error {
	for _, name := range []string{"endpoints", "cluster-id", "token", "tls-ca"} {
		if flag := f.flags.Lookup(name); flag != nil && !flag.Changed {
			if err := applyVariable(f.flags, flag); err != nil {
				return err
			}
			flag.Changed = false
		}
	}
	return nil
}

func (f *connectionFlags) listEndpoints() []string {
	return strings.Fields(cmp.Or(strings.Join(f.endpoints, " "), defaultEndpoint))
}

func (f *connectionFlags) buildConfig() (client.Config, error) {
	if err := f.applyEnvironment(); err != nil {
		return client.Config{}, err
	}
	config := client.Config{
		Endpoints: f.listEndpoints(),
		ClusterID: strings.TrimSpace(f.clusterID),
		Token:     strings.TrimSpace(f.token),
	}
	caFile := f.caFile
	if caFile != "" && f.flags.Changed("tls") && !f.useTLS {
		return config, errors.New("--tls=false contradicts --tls-ca or TAGSTORE_TLS_CA")
	}
	if f.useTLS || caFile != "" {
		config.TLS = &tls.Config{MinVersion: tls.VersionTLS12}
	}
	if caFile == "" {
		return config, nil
	}
	certificates, err := os.ReadFile(caFile)
	if err != nil {
		return config, fmt.Errorf("--tls-ca: %w", err)
	}
	config.TLS.RootCAs = x509.NewCertPool()
	if !config.TLS.RootCAs.AppendCertsFromPEM(certificates) {
		return config, fmt.Errorf("--tls-ca: %s contains no PEM certificate", caFile)
	}
	return config, nil
}

func (f *connectionFlags) connectClient(ctx context.Context) (*client.Client, error) {
	config, err := f.buildConfig()
	if err != nil {
		return nil, err
	}
	config.DisableDiscovery = f.disableDiscovery
	store, err := client.Connect(ctx, config)
	if dcb.GetCode(err) == dcb.CodeUnavailable && ctx.Err() == nil {
		return nil, fmt.Errorf("%w\nCheck that --endpoints has the gRPC address of a running node, and that --tls or --tls-ca matches it", err)
	}
	return store, err
}

// runWithClient connects, calls run, and disconnects.
func (f *connectionFlags) runWithClient(ctx context.Context, run func(context.Context, *client.Client) error) error {
	store, err := f.connectClient(ctx)
	if err != nil {
		return err
	}
	return errors.Join(run(ctx, store), store.Close())
}
