package main

import (
	"fmt"
	"io"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

func printDeciders(table io.Writer, deciders []dcb.DeciderStatus) {
	if len(deciders) > 0 {
		fmt.Fprintln(table, "\nDECIDER\tMEMBERS\tOWNERS\tWORKERS\tCOMMITTED/S\tREFUSED/S\tFAILED/S\tPENDING\tQUEUE DELAY\tLOCK WAITS")
	}
	for _, d := range deciders {
		fmt.Fprintf(table, "%q\t%d\t%d\t%d\t%.0f\t%.0f\t%.1f\t%d\t%.0f ms\t%.0f/s of %.0f ms\n", d.Name, d.MemberCount, d.OwnerCount, d.WorkerCount,
			d.CommittedPerSecond, d.RefusedPerSecond, d.FailedPerSecond, d.PendingCount, 1000*d.QueueDelaySeconds, d.LockWaitsPerSecond, 1000*d.LockWaitSeconds)
	}
	for _, d := range deciders {
		if d.Stalled && len(d.Members) > 0 {
			fmt.Fprintf(table, "\nMEMBER OF %q\tVERSION\tOWNER\tWORKER\tPENDING\tQUEUE DELAY\n", d.Name)
			for _, m := range d.Members {
				fmt.Fprintf(table, "%q\t%q\t%t\t%t\t%d\t%.0f ms\n", m.Name, m.Version, m.Owner, m.Worker, m.PendingCount, 1000*m.QueueDelaySeconds)
			}
		}
		if d.LastError != "" {
			fmt.Fprintf(table, "\nLast error of %q, at %s: %q\n", d.Name, d.LastErrorAt.UTC().Format(time.RFC3339), d.LastError)
		}
	}
}
