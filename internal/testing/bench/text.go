package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/wildgate/tagstore/internal/testing/bench/measure"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

const mebibyte = 1 << 20

var classLabels = [measure.ClassCount]string{
	measure.HotPurchases:      "hot purchases",
	measure.HotRefusals:       "hot refusals",
	measure.OtherShows:        "other shows",
	measure.StormAttempts:     "storm attempts",
	measure.LoneWriter:        "lone writer",
	measure.UniqueAppends:     "unique tags",
	measure.CalmUniqueAppends: "unique tags, calm",
}

// textReport prints a report in aligned columns, with grouped digits.
type textReport struct {
	*Report
	columns *tabwriter.Writer
	printer *message.Printer
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(output io.Writer) error {
	t := textReport{Report: r, columns: tabwriter.NewWriter(output, 0, 0, 2, ' ', 0), printer: message.NewPrinter(language.English)}
	for _, writeSection := range []func(){t.writeSetup, t.writeRates, t.writeLatency, t.writeCosts, t.writeVerdict} {
		t.writeLine("")
		writeSection()
	}
	return t.columns.Flush()
}

func (t textReport) writeLine(format string, arguments ...any) {
	fmt.Fprintln(t.columns, t.printer.Sprintf(format, arguments...))
}

func (t textReport) writeSetup() {
	name, load := string(t.Workload), t.printer.Sprintf("%.0f arrivals/s", t.Rate)
	if t.SurgeFactor != 0 {
		load += t.printer.Sprintf(" (%g times that in the middle half)", t.SurgeFactor)
	}
	if t.ScenarioName != "" {
		name += " " + t.ScenarioName
	}
	if t.Style != "" {
		name += ", " + string(t.Style) + " style"
	}
	if t.TrustsPeers {
		name += " with TrustsPeers"
	}
	if t.Concurrency > 0 {
		load = t.printer.Sprintf("%d in flight per process", t.Concurrency)
	}
	t.writeLine("Workload\t%s, %s for %v, %d processes, seed %s", name, load, t.Duration, t.ProcessCount, fmt.Sprint(t.Seed))
	t.writeLine("Hardware\t%s, %d cores, %d GiB, round trip %.2f ms, fsync %.2f ms",
		t.Hardware.Processor, t.Hardware.CoreCount, t.Hardware.MemoryBytes>>30, float64(t.Hardware.RoundTrip), float64(t.Hardware.Fsync))
}

func (t textReport) writeRates() {
	switch t.Workload {
	case workload.OnSale:
		t.writeLine("Purchases\t%.0f/s (hot show %.0f/s, other shows %.0f/s), %.3f attempts each",
			t.PurchasesPerSecond, t.HotPurchasesPerSecond, t.OtherPurchasesPerSecond, t.AttemptsPerPurchase)
	case workload.Storm:
		t.writeLine("Storm tag\t%.0f attempts/s, %.0f commits/s (lone writer %.0f/s)", t.AttemptsPerSecond, t.CommitsPerSecond, t.LoneWriterCommitsPerSecond)
		if t.BystanderP99Ratio != nil {
			t.writeLine("Bystanders\tp99 is %.2f times its calm value", *t.BystanderP99Ratio)
		}
	case workload.Unique:
		t.writeLine("Commits\t%.0f/s", t.CommitsPerSecond)
	case workload.Contention:
		t.writeWriterRates()
	}
	if t.Workload == workload.OnSale || t.Workload == workload.Contention {
		t.writeLine("Overtaking\t%d hot purchases passed a buyer who arrived over 1 s earlier (%d such buyers)", t.OvertakingCount, t.OvertakenBuyerCount)
	}
	t.writeLine("Answers\t%d committed, %d refused, %d unanswered", t.CommitCount, t.RefusalCount, t.UnansweredCount)
	for _, code := range slices.Sorted(maps.Keys(t.Clients.Errors)) {
		t.writeLine("Errors\t%d like %q", t.Clients.Errors[code].Count, t.Clients.Errors[code].Example)
	}
}

func (t textReport) writeWriterRates() {
	for _, writer := range t.Writers {
		offered := "in a closed loop"
		if writer.OfferedPerSecond > 0 {
			offered = t.printer.Sprintf("of %.0f offered", writer.OfferedPerSecond)
		}
		t.writeLine("%s\t%.0f commits/s %s, %.3f attempts each", writer.Name, writer.CommitsPerSecond, offered, writer.AttemptsPerCommit)
	}
	if restarts := t.Restarts; restarts != nil {
		t.writeLine("Restarts\t%d from second %d on; since then %.0f commits/s, and %d in the worst second",
			restarts.RestartCount, restarts.StartSecond, restarts.CommitsPerSecond, restarts.MinCommitsPerSecond)
	}
}

// listLatencies yields the label and latency of each class and writer.
func (t textReport) listLatencies(yield func(string, measure.ClassLatency) bool) {
	for _, class := range slices.Sorted(maps.Keys(t.Latency)) {
		if !yield(classLabels[class], t.Latency[class]) {
			return
		}
	}
	for _, writer := range t.Writers {
		if !yield(writer.Name, writer.Latency) {
			return
		}
	}
}

func (t textReport) writeLatency() {
	t.writeLine("Latency\tcount\tp50\tp99\tp99.9\tmax\tworst 10 s p99")
	writeRow := func(label string, latency measure.Latency, worstWindow string) {
		t.writeLine("%s\t%d\t%v\t%v\t%v\t%v\t%s", label, latency.Count, latency.P50, latency.P99, latency.P999, latency.Max, worstWindow)
	}
	for label, latency := range t.listLatencies {
		writeRow(label, latency.Latency, latency.WorstWindowP99.String())
	}
	if t.FollowerLag != nil {
		writeRow("follower lag", *t.FollowerLag, "")
	}
}

func (t textReport) writeCosts() {
	if t.Servers.MeasuredCount == 0 {
		t.writeLine("Servers\tnot measured")
	} else {
		t.writeLine("Servers\t%.1f µs of CPU per commit; peak %.0f MiB per node (%d of %d nodes measured)",
			t.PerCommit.ServerCPUMicros, t.Servers.PeakMemoryBytes/mebibyte, t.Servers.MeasuredCount, t.Servers.NodeCount)
		t.writeLine("Per event\t%.0f bytes stored, %.0f written to disk, %.0f sent between nodes, %.0f between clients and nodes",
			t.PerCommit.DiskBytes, t.PerCommit.DiskWrittenBytes, t.PerCommit.NetworkBytes, t.PerCommit.ClientNetworkBytes)
	}
	t.writeLine("Clients\t%.1f µs of CPU per commit, plus %.1f µs to follow and merge; peak %d MiB per process",
		t.PerCommit.ClientCPUMicros, t.PerCommit.MergerCPUMicros, t.Clients.PeakMemoryBytes/mebibyte)
}

func (t textReport) writeVerdict() {
	if t.WithinLatencyLimits {
		t.writeLine("Latency limits\tmet in every 10 s window")
	} else {
		t.writeLine("Latency limits\tMISSED")
	}
	for label, latency := range t.listLatencies {
		if windows := latency.MissedWindows; len(windows) > 0 {
			t.writeLine("\t%s, in the windows that start at second %s", label, formatStartSeconds(windows))
		}
	}
	if t.ViolationCount == 0 {
		t.writeLine("Answer checks\tpassed: all %d answers agree with the final log", t.CommitCount+t.RefusalCount)
	} else {
		t.writeLine("Answer checks\tFAILED with %d violations: the run is void", t.ViolationCount)
	}
	for _, example := range t.Examples {
		t.writeLine("\t%s", example)
	}
	switch {
	case t.OnSaleFigures == nil || t.Seats == 0:
	case t.SoldOut:
		t.writeLine("Hot show\tsold out exactly: %d of %d seats", t.HotSeatsSold, t.Seats)
	default:
		t.writeLine("Hot show\t%d of %d seats sold", t.HotSeatsSold, t.Seats)
	}
}

// formatStartSeconds joins consecutive windows, as in "0-2, 17".
func formatStartSeconds(windows []measure.Window) string {
	var ranges []string
	for len(windows) > 0 {
		first, length := windows[0].StartSecond, 1
		for length < len(windows) && windows[length].StartSecond == first+length {
			length++
		}
		text := strconv.Itoa(first)
		if length > 1 {
			text += "-" + strconv.Itoa(first+length-1)
		}
		ranges, windows = append(ranges, text), windows[length:]
	}
	return strings.Join(ranges, ", ")
}
