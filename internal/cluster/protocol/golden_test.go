package protocol

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/golden"
)

// goldenMessage pins the encoding of one kind at one cluster version.
type goldenMessage struct {
	// Fields are those that the encoding carries. Value and Encoding are one example.
	Fields   []string
	Value    json.RawMessage
	Encoding []byte
}

// addSetFields adds the path of each field under value that is not zero.
func addSetFields(fields map[string]bool, path string, value reflect.Value) {
	switch kind := value.Kind(); {
	case value.IsZero():
	case value.Type() == reflect.TypeFor[RequestList]():
		addSetFields(fields, path, reflect.ValueOf(value.Interface().(RequestList).Decode()))
	case kind == reflect.Pointer:
		addSetFields(fields, path, value.Elem())
	case kind == reflect.Slice:
		for index := range value.Len() {
			addSetFields(fields, path, value.Index(index))
		}
	case kind == reflect.Struct:
		for index := range value.NumField() {
			addSetFields(fields, strings.TrimPrefix(path+"."+value.Type().Field(index).Name, "."), value.Field(index))
		}
	default:
		fields[path] = true
	}
}

// describeEncodings omits a kind that cannot be decoded at version. Each example is the one with the most fields.
func describeEncodings(t *testing.T, version ClusterVersion) map[string]goldenMessage {
	described := map[string]goldenMessage{}
	for _, constructor := range messageConstructors {
		if constructor == nil {
			continue
		}
		random, allFields, maxFieldCount := rand.New(rand.NewPCG(1, 2)), map[string]bool{}, -1
		var example goldenMessage
		for range 200 {
			message := constructor()
			fillRandomly(random, reflect.ValueOf(message).Elem())
			encoding, fields := AppendMessageAt(nil, version, message), map[string]bool{}
			decoded, err := DecodeMessageAt(encoding, version)
			if err != nil {
				continue
			}
			addSetFields(fields, "", reflect.ValueOf(decoded))
			if maps.Copy(allFields, fields); len(fields) > maxFieldCount {
				maxFieldCount, example.Encoding = len(fields), encoding
				example.Value, err = json.Marshal(decoded)
				require.NoError(t, err)
			}
		}
		if example.Fields = slices.Sorted(maps.Keys(allFields)); example.Encoding != nil {
			described[reflect.TypeOf(constructor()).Elem().Name()] = example
		}
	}
	return described
}

// writeGoldenFile writes one kind per line, so that changes to different kinds merge.
func writeGoldenFile(t *testing.T, path string, described map[string]goldenMessage) {
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(described)) {
		encoded, err := json.Marshal(described[name])
		require.NoError(t, err)
		lines = append(lines, fmt.Sprintf("%q: %s", name, encoded))
	}
	require.NoError(t, os.WriteFile(path, []byte("{\n"+strings.Join(lines, ",\n\n")+"\n}\n"), 0o600))
}

func TestEncodingsMatchTheirGoldenFiles(t *testing.T) {
	const advice = "%s has changed at cluster version %d: gate the change by a new version, or pass -update-golden if this one is unreleased; see docs/contributing.md"
	for version := SupportedVersions.Min; version <= SupportedVersions.Max; version++ {
		path, described := fmt.Sprintf("testdata/messages-%d.json", version), describeEncodings(t, version)
		if *golden.ShouldUpdate && version == SupportedVersions.Max {
			writeGoldenFile(t, path, described)
		}
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		var goldens map[string]goldenMessage
		require.NoError(t, json.Unmarshal(content, &goldens))
		require.ElementsMatch(t, slices.Collect(maps.Keys(goldens)), slices.Collect(maps.Keys(described)), advice, "the set of kinds", version)
		for name, example := range goldens {
			require.Equal(t, example.Fields, described[name].Fields, advice, name, version)
			expected := messageConstructors[described[name].Encoding[0]]()
			require.NoError(t, json.Unmarshal(example.Value, expected), advice, name, version)
			require.Equal(t, example.Encoding, AppendMessageAt(nil, version, expected), advice, name, version)
		}
	}
}
