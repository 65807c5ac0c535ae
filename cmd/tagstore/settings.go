package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/pflag"

	"github.com/wildgate/tagstore/internal/storage/yamlfile"
)

const configFlagName = "config"

// securityVariable matches the likely misspellings of the variables that enable
// tokens and TLS. Other unknown variables are ignored, because clients, scripts
// and Kubernetes services share the prefix.
var securityVariable = regexp.MustCompile(`(?i)^TAGSTORE_(TLS|SSL|CONFIG|TOKENS|TOKEN.*(FILE|PATH))`)

// applySettings fills each flag that the command line omits from the
// environment or, failing that, from the configuration file.
func applySettings(flags *pflag.FlagSet) error {
	if err := applyEnvironment(flags); err != nil {
		return err
	}
	path := flags.Lookup(configFlagName).Value.String()
	if path == "" {
		return nil
	}
	if err := applyConfigFile(flags, path); err != nil {
		return fmt.Errorf("config %s: %w", path, err)
	}
	return nil
}

func getVariableName(flagName string) string {
	return "TAGSTORE_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

func applyEnvironment(flags *pflag.FlagSet) error {
	flagsByVariable := map[string]*pflag.Flag{}
	flags.VisitAll(func(flag *pflag.Flag) { flagsByVariable[getVariableName(flag.Name)] = flag })
	for _, entry := range os.Environ() {
		variable, _, _ := strings.Cut(entry, "=")
		if flag := flagsByVariable[variable]; flag != nil {
			if err := applyVariable(flags, flag); err != nil {
				return err
			}
		} else if securityVariable.MatchString(variable) {
			return fmt.Errorf("%s is not a setting; expected TAGSTORE_CONFIG, TAGSTORE_TOKENS_FILE, TAGSTORE_TLS_CERT, TAGSTORE_TLS_KEY or TAGSTORE_TLS_CA", variable)
		}
	}
	return nil
}

// applyVariable sets flag from its environment variable, unless the command line has set it.
func applyVariable(flags *pflag.FlagSet, flag *pflag.Flag) error {
	variable := getVariableName(flag.Name)
	value, isSet := os.LookupEnv(variable)
	if value = strings.TrimSpace(value); !isSet || flag.Changed || value == "" && hasFlagRule(flag, allowEmpty) {
		return nil
	}
	if err := flags.Set(flag.Name, value); err != nil {
		return fmt.Errorf("%s: %w", variable, err)
	}
	return nil
}

// applyConfigFile reads a YAML mapping whose keys are flag names.
func applyConfigFile(flags *pflag.FlagSet, path string) error {
	root, err := yamlfile.Read(path)
	if err != nil {
		return err
	}
	if root == nil {
		// A file that lost its content would start a node without tokens.
		return errors.New("the file has no settings; write {} to use the defaults")
	}
	settings, err := yamlfile.ListFields(root)
	if err != nil {
		return err
	}
	for _, setting := range settings {
		if err := applyFileSetting(flags, setting); err != nil {
			return fmt.Errorf("line %d: setting %q: %w", setting.Value.Line, setting.Name, err)
		}
	}
	return nil
}

func applyFileSetting(flags *pflag.FlagSet, setting yamlfile.Field) (err error) {
	var text string
	switch flag := flags.Lookup(setting.Name); {
	case flag == nil || flag.Name == configFlagName || flag.Name == "help":
		return errors.New("unknown setting")
	case flag.Changed:
		return nil
	case flag.Value.Type() == "stringSlice":
		var elements []string
		elements, err = yamlfile.ListTexts(setting.Value)
		text = strings.Join(elements, ",")
	default:
		text, err = yamlfile.GetText(setting.Value)
	}
	if err != nil {
		return err
	}
	if strings.HasPrefix(text, "~/") {
		return errors.New("~ is not expanded; write the absolute path")
	}
	return flags.Set(setting.Name, text)
}
