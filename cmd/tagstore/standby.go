package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/standby"
)

func newStandbyCommand() *cobra.Command {
	command := &cobra.Command{Use: "standby", Short: "Make a cluster follow another, or promote it"}
	command.AddCommand(newStandbyStartCommand(), newStandbyPromoteCommand(), newCancelPromotionCommand())
	return command
}

// newStandbySubcommand completes command with the flags of the standby and its source. right is the one that the source's token needs.
func newStandbySubcommand(command *cobra.Command, right string, run func(client.Config, protocol.SourceLink) error) *cobra.Command {
	var connection connectionFlags
	var link protocol.SourceLink
	connection.registerFlags(command)
	flags := command.Flags()
	flags.StringSliceVar(&link.Endpoints, "source-endpoints", nil, "gRPC addresses of the source, as `HOST:PORT,...`")
	flags.StringVar(&link.Token, "source-token", "", "bearer token with the "+right+" right on the source (default $TAGSTORE_SOURCE_TOKEN)")
	flags.BoolVar(&link.UsesTLS, "source-tls", false, "use TLS towards the source, with the system's certificate authorities")
	authorityFile := flags.String("source-tls-ca", "", "use TLS towards the source, with the certificate authority in this PEM `file`")
	setFlagRule(flags, allowEmpty, "source-token")
	command.MarkFlagsMutuallyExclusive("source-tls", "source-tls-ca")
	command.Args = cobra.NoArgs
	command.RunE = func(*cobra.Command, []string) error {
		config, err := connection.buildConfig()
		if err != nil {
			return err
		}
		link.Endpoints = strings.Fields(strings.Join(link.Endpoints, " "))
		link.Token = strings.TrimSpace(cmp.Or(link.Token, os.Getenv("TAGSTORE_SOURCE_TOKEN")))
		if *authorityFile != "" {
			authority, err := os.ReadFile(*authorityFile)
			if err != nil || len(authority) == 0 {
				return fmt.Errorf("--source-tls-ca: %w", cmp.Or(err, errors.New("the file is empty")))
			}
			link.UsesTLS, link.Authority = true, string(authority)
		}
		return run(config, link)
	}
	return command
}

func newStandbyStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start",
		Short: "Make an empty cluster follow a source",
		Long: "Make the cluster at --endpoints copy the source continuously. It serves reads and refuses appends until its promotion. " +
			"It stores the source's endpoints and credentials; repeat the command to change them.",
	}
	newStandbySubcommand(command, "backup", func(config client.Config, link protocol.SourceLink) error {
		sourceID, err := standby.Start(command.Context(), config, link)
		if err == nil {
			command.PrintErrf("The cluster is a standby of cluster %s. `tagstore status` shows whether its nodes reach that, and its lag.\n", sourceID)
		}
		return err
	})
	cobra.CheckErr(command.MarkFlagRequired("source-endpoints"))
	return command
}

func newStandbyPromoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "promote",
		Short: "Make the source read-only, and let the standby accept appends",
		Long: "Make the source read-only, wait until the standby at --endpoints has all its events, and let that accept appends. " +
			"Until the promotion, the source's endpoints and TLS settings default to those of the standby. Repeat the command to resume.",
	}
	var options standby.PromoteOptions
	command.Flags().BoolVar(&options.AcceptsDataLoss, "accept-data-loss", false, "promote the standby even if it cannot get the source's last events")
	return newStandbySubcommand(command, "admin", func(config client.Config, link protocol.SourceLink) error {
		reportTime := time.Now()
		options.Link, options.OnProgress = link, func(standbyHead, sourceHead uint64) {
			if time.Since(reportTime) >= copyProgressInterval {
				reportTime = time.Now()
				command.PrintErrf("The standby is at position %d of %d.\n", standbyHead, sourceHead)
			}
		}
		promotion, err := standby.Promote(command.Context(), config, options)
		if err == nil {
			printPromotion(command.ErrOrStderr(), promotion)
		}
		return err
	})
}

func printPromotion(output io.Writer, promotion standby.Promotion) {
	fmt.Fprintf(output, "Cluster %s is promoted, with the source's events through position %d.\n", promotion.ClusterID, promotion.ForkPosition)
	switch {
	case promotion.IsComplete:
		fmt.Fprintln(output, "Nothing was lost, and the source is read-only.")
	case promotion.SourceError == nil:
		fmt.Fprintf(output, "The source is read-only, and ends at position %d.\n", promotion.SourceHead)
	case errors.Is(promotion.SourceError, standby.ErrSourceNotContacted):
		fmt.Fprintln(output, "This command has not contacted the source, which may still accept appends after a forced promotion.\n"+
			"To make sure that it is read-only, repeat this command with --source-endpoints, and with --source-tls or --source-tls-ca if it uses TLS.")
	default:
		fmt.Fprintf(output, "The source may have later events, and may still accept appends: %v\n"+
			"Keep clients away from it. Once it answers, repeat this command with `%s` to make it read-only.\n", promotion.SourceError, formatSourceFlags(promotion.SourceLink))
	}
}

// formatSourceFlags returns the flags that select link. FILE stands for the file of its authority.
func formatSourceFlags(link protocol.SourceLink) string {
	flags := "--source-endpoints " + strings.Join(link.Endpoints, ",")
	switch {
	case link.Authority != "":
		return flags + " --source-tls-ca FILE"
	case link.UsesTLS:
		return flags + " --source-tls"
	}
	return flags
}

func newCancelPromotionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel-promotion",
		Short: "Let the source accept appends again after an interrupted promotion",
	}
	isStandbyLost := command.Flags().Bool("standby-is-lost", false, "do not ask the standby, and confirm that it will never serve clients again")
	newStandbySubcommand(command, "admin", func(config client.Config, link protocol.SourceLink) error {
		standbyConfig := &config
		if *isStandbyLost {
			standbyConfig = nil
		}
		err := standby.CancelPromotion(command.Context(), standbyConfig, link)
		if err == nil {
			command.PrintErrln("The source accepts appends.")
		}
		return err
	})
	cobra.CheckErr(command.MarkFlagRequired("source-endpoints"))
	return command
}

// printStandby adds the lines of a standby or of its retired source to the table of a status.
func printStandby(table io.Writer, status dcb.Status) {
	if status.SuccessorID != "" {
		fmt.Fprintf(table, "Read-only\tcluster %s takes over\n", status.SuccessorID)
	}
	if status.Standby == nil {
		return
	}
	lag := "unknown"
	if seconds := status.Standby.LagSeconds; seconds != nil {
		lag = fmt.Sprintf("at most %.2f s", *seconds)
	}
	if position := status.Standby.SourcePosition; position > 0 {
		lag += fmt.Sprintf("; the source has reported position %d", position)
	}
	fmt.Fprintf(table, "Standby of\t%s at %s\n", status.Standby.SourceID, strings.Join(status.Standby.SourceEndpoints, ","))
	fmt.Fprintln(table, "Read-only\tuntil `tagstore standby promote`; send appends to the source")
	fmt.Fprintf(table, "Lag\t%s\n", lag)
}
