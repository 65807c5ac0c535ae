package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

const (
	configFlagName = "config"
	maxByteSize    = 1 << 44
)

// applySettings fills each flag that the command line omits from the
// environment or, failing that, from the configuration file.
func applySettings(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "TAGSTORE_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := strings.TrimSpace(os.Getenv(variable)); value != "" && !flag.Changed {
			if setErr := flags.Set(flag.Name, value); setErr != nil {
				err = fmt.Errorf("%s: %w", variable, setErr)
			}
		}
	})
	if path := flags.Lookup(configFlagName).Value.String(); err == nil && path != "" {
		return applyConfigFile(flags, path)
	}
	return err
}

// applyConfigFile reads a YAML mapping whose keys are flag names.
func applyConfigFile(flags *pflag.FlagSet, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("config: %w", err)
	}
	var settings map[string]yaml.Node
	if err := yaml.Unmarshal(content, &settings); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		value := settings[name]
		if err := applyFileSetting(flags, name, &value); err != nil {
			return fmt.Errorf("%s:%d: %w", path, value.Line, err)
		}
	}
	return nil
}

func applyFileSetting(flags *pflag.FlagSet, name string, value *yaml.Node) error {
	flag := flags.Lookup(strings.ToLower(strings.ReplaceAll(name, "_", "-")))
	if flag == nil || flag.Name == configFlagName {
		return fmt.Errorf("unknown setting %q", name)
	}
	if flag.Changed {
		return nil
	}
	if list, isList := flag.Value.(pflag.SliceValue); isList && value.Kind == yaml.SequenceNode {
		var elements []string
		if err := value.Decode(&elements); err != nil {
			return fmt.Errorf("setting %q: %w", name, err)
		}
		return list.Replace(elements)
	}
	if value.Kind != yaml.ScalarNode {
		return fmt.Errorf("setting %q takes a single value", name)
	}
	return flags.Set(flag.Name, value.Value)
}

// byteSize is a flag value such as "2GiB".
type byteSize int64

func (s *byteSize) Type() string   { return "size" }
func (s *byteSize) String() string { return humanize.IBytes(uint64(*s)) }

func (s *byteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > maxByteSize {
		return fmt.Errorf("expected a size such as 512MiB or 2GiB, up to %s", humanize.IBytes(maxByteSize))
	}
	*s = byteSize(size)
	return nil
}
