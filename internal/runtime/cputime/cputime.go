// Package cputime reads the processor times of the whole machine. The client links it, so it uses only the standard library.
package cputime

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
)

// tickDuration is the unit of /proc/stat, 1/USER_HZ, on all architectures that Go supports.
const tickDuration = 10 * time.Millisecond

// GetMachineTimes returns means over the cores. busy includes stolen, which a hypervisor withheld. Both are 0 without Linux's /proc.
func GetMachineTimes() (busy, stolen time.Duration) {
	file, err := os.Open("/proc/stat")
	if err != nil {
		return 0, 0
	}
	defer file.Close()
	return parseMachineTimes(file)
}

func parseMachineTimes(statistics io.Reader) (busy, stolen time.Duration) {
	lines := bufio.NewScanner(statistics)
	lines.Scan()
	var user, nice, system, idle, ioWait, interrupt, softInterrupt, steal, coreCount int64
	if _, err := fmt.Sscanf(lines.Text(), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &ioWait, &interrupt, &softInterrupt, &steal); err != nil {
		return 0, 0
	}
	for lines.Scan() && strings.HasPrefix(lines.Text(), "cpu") {
		coreCount++
	}
	scale := int64(tickDuration) / max(coreCount, 1)
	return time.Duration((user + nice + system + interrupt + softInterrupt + steal) * scale), time.Duration(steal * scale)
}
