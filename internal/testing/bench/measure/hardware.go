package measure

import (
	"context"
	"errors"
	"net"
	"os"
	"regexp"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	probeCount   = 21
	probeTimeout = time.Second
)

var processorPattern = regexp.MustCompile(`(?m)^model name\s*:\s*(.*)$`)

// Hardware describes the machine of the merging process.
type Hardware struct {
	Processor string `json:"processor"`
	CoreCount int    `json:"coreCount"`
	// MemoryBytes is 0 on systems other than Linux.
	MemoryBytes uint64 `json:"memoryBytes"`
	// RoundTrip is the median time of a TCP handshake with an endpoint.
	RoundTrip Milliseconds `json:"roundTripMs"`
	// Fsync is the median time to append and fsync 4 KiB in the temporary directory.
	Fsync Milliseconds `json:"fsyncMs"`
}

// ProbeHardware measures this machine and its round trip to endpoint.
func ProbeHardware(ctx context.Context, endpoint string) (Hardware, error) {
	hardware := Hardware{Processor: runtime.GOARCH, CoreCount: runtime.NumCPU()}
	if text, err := os.ReadFile("/proc/cpuinfo"); err == nil {
		if match := processorPattern.FindSubmatch(text); match != nil {
			hardware.Processor = string(match[1])
		}
	}
	if filesystem, err := procfs.NewDefaultFS(); err == nil {
		if memory, err := filesystem.Meminfo(); err == nil && memory.MemTotalBytes != nil {
			hardware.MemoryBytes = *memory.MemTotalBytes
		}
	}
	hardware.RoundTrip = measureMedian(func() error {
		connection, err := (&net.Dialer{Timeout: probeTimeout}).DialContext(ctx, "tcp", endpoint)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	file, err := os.CreateTemp("", "tagstore-fsync-")
	if err != nil {
		return hardware, err
	}
	hardware.Fsync = measureMedian(func() error {
		_, err := file.Write(make([]byte, 4096))
		return errors.Join(err, file.Sync())
	})
	return hardware, errors.Join(file.Close(), os.Remove(file.Name()))
}

// measureMedian stops at the first failure, which counts as no answer.
func measureMedian(probe func() error) Milliseconds {
	var latencies Distribution
	for range probeCount {
		start := time.Now()
		if probe() != nil {
			latencies.AddUnanswered()
			break
		}
		latencies.AddLatency(time.Since(start))
	}
	return latencies.Summarize().P50
}

// GetProcessUsage returns the CPU time and peak resident memory of this process.
func GetProcessUsage() (cpuTime time.Duration, peakMemoryBytes uint64) {
	var usage syscall.Rusage
	// Getrusage fails only for an invalid argument.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	peakMemoryBytes = uint64(usage.Maxrss)
	if runtime.GOOS != "darwin" {
		peakMemoryBytes *= 1024
	}
	// On Linux, Maxrss includes the peak of the parent before it started this process.
	if process, err := procfs.Self(); err == nil {
		if status, err := process.NewStatus(); err == nil {
			peakMemoryBytes = status.VmHWM
		}
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), peakMemoryBytes
}

// GetTransferredBytes returns the bytes that this process has passed to read and
// write system calls, or 0 on systems other than Linux.
func GetTransferredBytes() uint64 {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	counters, err := process.IO()
	if err != nil {
		return 0
	}
	return counters.RChar + counters.WChar
}
