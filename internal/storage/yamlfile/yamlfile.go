// Package yamlfile reads the YAML files that operators write. It refuses what a
// YAML decoder would drop or overwrite silently. Its errors never quote the
// file, because a typo can turn a secret into a key or an alias.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"sort"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"
)

const nullTag = "!!null"

var (
	variableReference = regexp.MustCompile(`\$\{\w+[^}]*\}`)
	// unknownAnchorError is the only error of the YAML parser that quotes its input.
	unknownAnchorError = regexp.MustCompile(`unknown anchor '(.*)' referenced`)
	repeatedKeyError   = regexp.MustCompile(`(line \d+): mapping key .* already defined at (line \d+)`)
)

// Read returns the root of the file's only non-empty document, or nil if it has none.
func Read(path string) (root *yaml.Node, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for decoder := yaml.NewDecoder(bytes.NewReader(content)); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, explainSyntaxError(err, content)
		case document.Content[0].ShortTag() == nullTag:
		case root != nil:
			return nil, fmt.Errorf("line %d: a second YAML document starts here; remove the separator ---", document.Line)
		default:
			root = document.Content[0]
		}
	}
}

func explainSyntaxError(err error, content []byte) error {
	match := unknownAnchorError.FindStringSubmatch(err.Error())
	if match == nil && strings.HasPrefix(err.Error(), "yaml: line ") {
		return err
	} else if match == nil {
		return fmt.Errorf("line %d: %w", findErrorLine(err, content), err)
	}
	before, _, _ := bytes.Cut(content, []byte("*"+match[1]))
	return fmt.Errorf("line %d: a value starts with an asterisk, but names no anchor; quote it", 1+bytes.Count(before, []byte("\n")))
}

// findErrorLine returns the number of lines that suffice for syntaxError. The parser omits it for the first line, and for invalid characters.
func findErrorLine(syntaxError error, content []byte) int {
	lines := slices.Collect(bytes.Lines(content))
	return 1 + sort.Search(len(lines)-1, func(index int) bool {
		decoder := yaml.NewDecoder(bytes.NewReader(bytes.Join(lines[:index+1], nil)))
		var err error
		for err == nil {
			err = decoder.Decode(new(yaml.Node))
		}
		return err.Error() == syntaxError.Error()
	})
}

// Field is one entry of a mapping.
type Field struct {
	// Name is the key in lower case, with hyphens for underscores.
	Name  string
	Value *yaml.Node
}

// ListFields returns the entries of a mapping, which have distinct names.
func ListFields(mapping *yaml.Node) ([]Field, error) {
	if resolveAlias(mapping).Kind != yaml.MappingNode {
		return nil, fmt.Errorf("line %d: expected entries of the form `key: value`", mapping.Line)
	}
	var values map[string]yaml.Node
	if err := mapping.Decode(&values); err != nil {
		if match := repeatedKeyError.FindStringSubmatch(err.Error()); match != nil {
			return nil, fmt.Errorf("%s: the key is also defined at %s", match[1], match[2])
		}
		return nil, fmt.Errorf("line %d: each key of this mapping must be a name, and each << must merge another mapping", mapping.Line)
	}
	var fields []Field
	for _, key := range slices.Sorted(maps.Keys(values)) {
		field := Field{Name: strings.ToLower(strings.ReplaceAll(key, "_", "-")), Value: new(values[key])}
		if index := slices.IndexFunc(fields, func(other Field) bool { return other.Name == field.Name }); index >= 0 {
			return nil, fmt.Errorf("line %d: the key is also defined at line %d", field.Value.Line, fields[index].Value.Line)
		}
		fields = append(fields, field)
	}
	return fields, nil
}

// GetText returns a scalar as it is written, without surrounding whitespace. A null is empty.
func GetText(value *yaml.Node) (string, error) { return getTrimmedText(value, strings.TrimSpace) }

func getTrimmedText(value *yaml.Node, trim func(string) string) (string, error) {
	value = resolveAlias(value)
	text := trim(value.Value)
	switch {
	case value.Kind != yaml.ScalarNode:
		return "", errors.New("expected a single value")
	case value.Style&yaml.TaggedStyle != 0 && value.Tag != "!!str":
		return "", errors.New("YAML tags are not supported; quote a value that starts with an exclamation mark")
	case value.ShortTag() == nullTag:
		return "", nil
	case strings.ContainsFunc(text, unicode.IsControl):
		return "", errors.New("the value contains a line break or another control character")
	case variableReference.MatchString(text):
		return "", errors.New("variables of the form ${NAME} are not expanded; write the value itself")
	}
	return text, nil
}

// ListTexts returns the elements of a sequence of scalars, or a scalar as the only element.
func ListTexts(value *yaml.Node) ([]string, error) { return listTrimmedTexts(value, strings.TrimSpace) }

// ListExactTexts is ListTexts for names that are compared byte for byte. It drops only the line break that ends a block scalar.
func ListExactTexts(value *yaml.Node) ([]string, error) {
	return listTrimmedTexts(value, func(text string) string { return strings.TrimSuffix(text, "\n") })
}

func listTrimmedTexts(value *yaml.Node, trim func(string) string) (texts []string, err error) {
	elements := []*yaml.Node{value}
	if value = resolveAlias(value); value.Kind == yaml.SequenceNode {
		elements = value.Content
	}
	texts = make([]string, len(elements))
	for index, element := range elements {
		if texts[index], err = getTrimmedText(element, trim); err != nil {
			return nil, err
		}
	}
	return texts, nil
}

func resolveAlias(value *yaml.Node) *yaml.Node {
	if value.Kind == yaml.AliasNode {
		return value.Alias
	}
	return value
}
