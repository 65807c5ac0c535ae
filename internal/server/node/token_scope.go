package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/storage/yamlfile"
)

// scopeEntry has the fields of a token that restrict it. An absent one is zero.
type scopeEntry struct {
	read, append *api.Filter
	namespace    string
}

// buildScope returns nil for an unrestricted token. Once one right has a filter the other needs one too, so that no omission widens a token.
func (e scopeEntry) buildScope(rights api.Right) (*api.Scope, error) {
	switch {
	case e == scopeEntry{}:
		return nil, nil
	case rights&(api.RightAdmin|api.RightBackup) != 0:
		return nil, errors.New("the rights admin and backup cover the whole store; they cannot be combined with read, append or namespace")
	case e.read == nil && e.append == nil:
		return &api.Scope{Read: api.Filter{IncludesAll: true}, Append: api.Filter{IncludesAll: true}, Namespace: e.namespace}, nil
	}
	read, readError := resolveFilter("read", e.read, rights&api.RightRead != 0)
	appended, appendError := resolveFilter("append", e.append, rights&api.RightAppend != 0)
	if readError != nil {
		return nil, readError
	}
	return &api.Scope{Read: read, Append: appended, Namespace: e.namespace}, appendError
}

func resolveFilter(right string, filter *api.Filter, hasRight bool) (api.Filter, error) {
	switch {
	case filter == nil && hasRight:
		return api.Filter{}, fmt.Errorf("the right %s has no scope; add `%[1]s:` with types or tag-prefixes, or `%[1]s: all`", right)
	case filter == nil:
		return api.Filter{}, nil
	case !hasRight:
		return api.Filter{}, fmt.Errorf("field %q is set, but rights lacks %[1]s", right)
	}
	return *filter, nil
}

func parseFilter(value *yaml.Node) (*api.Filter, error) {
	const expectation = "expected types or tag-prefixes, indented below it, or the value all"
	if text, err := yamlfile.GetText(value); err == nil {
		if strings.EqualFold(text, "all") {
			return &api.Filter{IncludesAll: true}, nil
		}
		return nil, errors.New(expectation)
	}
	fields, err := yamlfile.ListFields(value)
	if err != nil {
		return nil, err
	}
	if len(fields) == 0 {
		return nil, errors.New(expectation)
	}
	var filter api.Filter
	for _, field := range fields {
		switch field.Name {
		case "types":
			filter.Types, err = parseScopeNames(field.Value)
		case "tag-prefixes":
			filter.TagPrefixes, err = parseScopeNames(field.Value)
		default:
			return nil, fmt.Errorf("the key at line %d is unknown; expected types or tag-prefixes", field.Value.Line)
		}
		if err != nil {
			return nil, fmt.Errorf("%q at line %d: %w", field.Name, field.Value.Line, err)
		}
	}
	return &filter, nil
}

// parseScopeNames returns a sorted set, so that a reordered list is the same scope.
func parseScopeNames(value *yaml.Node) ([]string, error) {
	names, err := yamlfile.ListExactTexts(value)
	if err != nil {
		return nil, fmt.Errorf("%w; quote a value that ends with a colon", err)
	}
	if len(names) == 0 {
		return nil, errors.New("the list is empty")
	}
	for _, name := range names {
		switch {
		case name == "" || len(name) > dcb.MaxNameBytes:
			return nil, fmt.Errorf("a value has %d bytes; expected 1 to %d", len(name), dcb.MaxNameBytes)
		case strings.Contains(name, "*"):
			return nil, errors.New("a value has an asterisk, but wildcards are not supported")
		case strings.Contains(name, ",") && value.Kind == yaml.ScalarNode:
			return nil, errors.New("the value has a comma; write a list as [A, B]")
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}
