package main

import (
	"fmt"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/internal/testing/bench/breadth"
)

func newBreadthCommand() *cobra.Command {
	var (
		cluster    benchOptions
		options    breadth.Options
		rowPattern string
	)
	command := &cobra.Command{
		Use:   "breadth",
		Short: "Time each request shape through each interface, as a Markdown table",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Rows, err = regexp.Compile("(?i)" + rowPattern); err != nil {
				return fmt.Errorf("--rows: %w", err)
			}
			suite, err := breadth.NewSuite(options)
			if err != nil {
				return err
			}
			if cluster.worker.Client, err = cluster.connection.buildConfig(); err != nil {
				return err
			}
			return cluster.provideCluster(command, func(command *cobra.Command) error {
				return suite.Run(command.Context(), cluster.worker.Client, command.OutOrStdout())
			})
		},
	}
	cluster.registerClusterFlags(command)
	flags := command.Flags()
	flags.StringVar(&rowPattern, "rows", "", "run only the rows whose name matches this `REGEXP`, such as 'replay|count'")
	flags.DurationVar(&options.RowDuration, "duration", time.Second, "length of each row")
	flags.IntVar(&options.EventCount, "events", 1_000_000, "events in the data set of reads and conditions")
	flags.IntVar(&options.SubscriberCount, "subscribers", 10_000, "filtered subscribers")
	return command
}
