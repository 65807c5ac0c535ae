package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// flagRule is an annotation that changes what checkedValue accepts for one flag.
type flagRule string

const (
	// allowEmpty marks a flag whose empty value has a meaning. For any other
	// flag it is probably an unset shell variable, and must not select the default.
	allowEmpty flagRule = "allow-empty"
	// allowRepetition passes each occurrence of the flag to its value.
	allowRepetition flagRule = "allow-repetition"
	// refuseZero marks a flag whose destination uses 0 for "not given".
	refuseZero flagRule = "refuse-zero"
)

const maxByteSize = 1 << 44

var (
	decimalInteger = regexp.MustCompile(`^(?:\+|(-))?0*(\d+)$`)
	decimalNumber  = regexp.MustCompile(`^[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?$`)
)

func setFlagRule(flags *pflag.FlagSet, rule flagRule, names ...string) {
	for _, name := range names {
		if err := flags.SetAnnotation(name, string(rule), nil); err != nil {
			panic(err)
		}
	}
}

func hasFlagRule(flag *pflag.Flag, rule flagRule) bool {
	_, exists := flag.Annotations[string(rule)]
	return exists
}

// addInputChecks makes command and its subcommands refuse empty arguments, and check their flags.
func addInputChecks(command *cobra.Command) {
	addFlagChecks(command.Flags())
	if validateCount := command.Args; validateCount != nil {
		command.Args = cobra.MatchAll(validateCount, func(_ *cobra.Command, arguments []string) error {
			if index := slices.Index(arguments, ""); index >= 0 {
				return fmt.Errorf("argument %d is empty", index+1)
			}
			return nil
		})
	}
	for _, subcommand := range command.Commands() {
		addInputChecks(subcommand)
	}
}

func addFlagChecks(flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) {
		flag.Value = &checkedValue{Value: flag.Value, flag: flag}
		if flag.DefValue == "[]" || flag.DefValue == "0s" {
			flag.DefValue = "" // The help text omits these defaults only for pflag's own types.
		}
	})
}

// checkedValue replaces the rules by which pflag drops or changes input: it keeps
// only the last occurrence of a flag, reads 010 as octal, and parses a list as
// the first record of a CSV file.
type checkedValue struct {
	pflag.Value
	flag *pflag.Flag
	// previousText is the latest accepted value, if flag.Changed is set.
	previousText string
}

func (v *checkedValue) Set(text string) (err error) {
	if text == "" && !hasFlagRule(v.flag, allowEmpty) {
		return errors.New("the value is empty")
	}
	switch valueType := v.Type(); {
	case valueType == "stringSlice":
		return v.appendElements(text)
	case valueType == "stringArray":
		return v.Value.Set(text)
	case strings.HasPrefix(valueType, "int"), strings.HasPrefix(valueType, "uint"):
		if text, err = normalizeInteger(text, valueType[0] == 'i'); err != nil {
			return err
		}
	case valueType == "float64" && !decimalNumber.MatchString(text):
		return errors.New("expected a decimal number such as 1500 or 0.25")
	}
	if v.flag.Changed && text != v.previousText && !hasFlagRule(v.flag, allowRepetition) {
		return errors.New("the flag is given twice, but takes a single value")
	}
	if err := v.Value.Set(text); err != nil {
		return err
	}
	if hasFlagRule(v.flag, refuseZero) && (v.String() == "0" || v.String() == "0s") {
		return errors.New("expected a value above 0; omit the flag for its default")
	}
	v.previousText = text
	return nil
}

// appendElements splits text at commas and line breaks. The first call replaces the default.
func (v *checkedValue) appendElements(text string) error {
	var elements []string
	for element := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' || r == '\n' }) {
		if element = strings.TrimSpace(element); element != "" {
			elements = append(elements, element)
		}
	}
	if len(elements) == 0 && !hasFlagRule(v.flag, allowEmpty) {
		return errors.New("the list is empty")
	}
	list := v.Value.(pflag.SliceValue)
	if v.flag.Changed {
		elements = slices.Concat(list.GetSlice(), elements)
	}
	return list.Replace(elements)
}

// normalizeInteger removes the leading zeros of a decimal integer.
func normalizeInteger(text string, isSigned bool) (string, error) {
	switch match := decimalInteger.FindStringSubmatch(strings.TrimSpace(text)); {
	case match == nil:
		return "", errors.New("expected an integer of decimal digits, such as 1500")
	case match[1] != "" && !isSigned:
		return "", errors.New("expected an integer that is not negative")
	default:
		return match[1] + match[2], nil
	}
}

// byteSize is a flag value such as "2GiB".
type byteSize int64

func (s *byteSize) Type() string   { return "size" }
func (s *byteSize) String() string { return humanize.IBytes(uint64(*s)) }

func (s *byteSize) Set(text string) error {
	if strings.Contains(text, ",") {
		return errors.New("a comma may separate decimals or thousands; write a size such as 1.5GB or 1500MB")
	}
	size, err := humanize.ParseBytes(text)
	if err != nil || size > maxByteSize {
		return fmt.Errorf("expected a size such as 512MiB or 2GiB, up to %s", humanize.IBytes(maxByteSize))
	}
	*s = byteSize(size)
	return nil
}

// metadataEntries is a flag value that takes one KEY=VALUE per occurrence. VALUE is literal text.
type metadataEntries map[string]string

func (m metadataEntries) Type() string   { return "entry" }
func (m metadataEntries) String() string { return "" }

func (m metadataEntries) Set(text string) error {
	key, value, hasSeparator := strings.Cut(text, "=")
	if !hasSeparator || !utf8.ValidString(text) {
		return errors.New("expected KEY=VALUE in UTF-8")
	}
	if previous, exists := m[key]; exists && previous != value {
		return fmt.Errorf("key %q already has the value %q", key, previous)
	}
	m[key] = value
	return nil
}
