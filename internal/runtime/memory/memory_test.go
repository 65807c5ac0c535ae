package memory

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"reflect"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

// listParts finds the parts by reflection, so that no new field of Plan escapes the sum.
func listParts(p *Plan) (fixedBytes int64, shares []*Share) {
	for field, value := range reflect.ValueOf(p).Elem().Fields() {
		switch {
		case field.Type == reflect.TypeFor[*Share]():
			shares = append(shares, value.Interface().(*Share))
		case strings.HasSuffix(field.Name, "Bytes") && field.Name != "RuntimeBytes" && field.Name != "StreamWindowBytes":
			fixedBytes += value.Int()
		}
	}
	return fixedBytes, shares
}

func TestPartsNeverExceedTheSetting(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for settingBytes := int64(MinBytes); settingBytes <= 64<<30; settingBytes += settingBytes / 3 {
		for _, roles := range []Roles{{}, {HasStorage: true}, {HasSequencer: true}, {HasStorage: true, HasSequencer: true}} {
			plan := NewPlan(settingBytes, roles)
			require.GreaterOrEqual(t, plan.GarbageBytes, settingBytes/16)
			fixedBytes, shares := listParts(plan)
			heldBytes := make([]int64, len(shares))
			for range 500 {
				index := random.IntN(len(shares))
				share, expectedBytes := shares[index], shares[index].GetLimit(heldBytes[index])
				require.GreaterOrEqual(t, expectedBytes, share.MinBytes)
				require.False(t, share.TryAddBytes(expectedBytes-heldBytes[index]+1))
				if random.IntN(4) == 0 {
					expectedBytes = random.Int64N(expectedBytes)
				}
				require.True(t, share.TryAddBytes(expectedBytes-heldBytes[index]))
				heldBytes[index] = expectedBytes
				totalBytes := executableBytes + fixedBytes
				for index, share := range shares {
					totalBytes += max(heldBytes[index], share.MinBytes)
				}
				require.LessOrEqual(t, totalBytes, settingBytes)
			}
		}
	}
}

func TestOvercommitmentLeavesOtherSharesTheirMinimum(t *testing.T) {
	plan := NewPlan(DefaultBytes, Roles{})
	plan.FullPages.AddBytes(DefaultBytes)
	require.Equal(t, plan.Appends.MinBytes, plan.Appends.GetLimit(0))
	plan.FullPages.AddBytes(-DefaultBytes)
	require.Equal(t, plan.Appends.MaxBytes, plan.Appends.GetLimit(0))
}

// The setting is node.Config.MemoryBytes. Packages that the node imports cannot see it, unless the node passes it on.
func TestOnlyThePlanReceivesTheSetting(t *testing.T) {
	allowedUse := regexp.MustCompile(`^\s*MemoryBytes int64$|MemoryBytes: +getDefaultMemoryBytes\(|MemoryBytes < memory\.MinBytes|"memory: %d bytes|` +
		`memory\.NewPlan\(config\.MemoryBytes,|config\.MemoryBytes = dataDirectory|MemoryBytes: +plan\.\w+Bytes|Index\.MemoryBytes`)
	sources := os.DirFS("../../server/node")
	paths, err := fs.Glob(sources, "*.go")
	require.NoError(t, err)
	useCount := 0
	for _, path := range paths {
		source, err := fs.ReadFile(sources, path)
		require.NoError(t, err)
		for line := range strings.Lines(string(source)) {
			if code, _, _ := strings.Cut(strings.TrimSpace(line), "//"); !strings.HasSuffix(path, "_test.go") && regexp.MustCompile(`\bMemoryBytes\b`).MatchString(code) {
				useCount++
				assert.Regexp(t, allowedUse, code, "%s uses the memory setting; expected a field of memory.Plan", path)
			}
		}
	}
	require.Positive(t, useCount)
}

func TestEstimateCoversTheAllocationsOfAnEvent(t *testing.T) {
	names := make([]string, dcb.MaxMetadataEntries)
	for index := range names {
		names[index] = strconv.Itoa(index)
	}
	for entryCount := range dcb.MaxMetadataEntries + 1 {
		const eventCount = 256
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		events := make([]dcb.SequencedEvent, eventCount)
		for index := range events {
			events[index].Tags = make([]string, dcb.MaxEventTags/2)
			if entryCount > 0 {
				events[index].Metadata = make(map[string]string, entryCount)
			}
			for _, name := range names[:entryCount] {
				events[index].Metadata[name] = ""
			}
		}
		runtime.ReadMemStats(&after)
		// The tolerance covers the size class of events, and allocations of the runtime.
		allocatedBytes, estimatedBytes := int(after.TotalAlloc-before.TotalAlloc), EstimatePageBytes(events)
		require.Less(t, allocatedBytes, estimatedBytes+32<<10, "%d entries", entryCount)
		require.Less(t, estimatedBytes, 3*allocatedBytes, "%d entries", entryCount)
	}
}
