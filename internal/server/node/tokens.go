package node

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"

	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/storage/yamlfile"
)

// minSecretLength keeps secrets out of reach of online guessing.
const minSecretLength = 16

var errUnknownTokenField = errors.New("a key is unknown; expected name, secret, rights, read, append or namespace, each followed by a colon and a space; types and tag-prefixes belong under read or append")

// TokenEntry is one element of the YAML list in Config.TokensFile.
type TokenEntry struct {
	Name   string `yaml:"name"`
	Secret string `yaml:"secret"`
	// Rights is in the syntax of api.ParseRights.
	Rights string `yaml:"rights"`
}

// loadTokens returns at least one token, because an empty list turns authentication off.
// A typo can put a secret into any key or value, and the status shows the error to every monitor.
// So an error quotes nothing but known keys, and the name of an entry whose secret is in its place.
func loadTokens(path string) ([]api.Token, error) {
	root, err := yamlfile.Read(path)
	switch {
	case err != nil:
		return nil, err
	case root != nil && root.Kind != yaml.SequenceNode:
		return nil, fmt.Errorf("line %d: expected a list whose entries start with `- name:`", root.Line)
	case root == nil || len(root.Content) == 0:
		return nil, errors.New("the file lists no token")
	}
	tokens := make([]api.Token, len(root.Content))
	indexBySecret := map[string]int{}
	for index, entry := range root.Content {
		token, err := parseToken(entry)
		if err != nil {
			return nil, err
		}
		if other, exists := indexBySecret[token.Secret]; exists && !tokens[other].Equal(&token) {
			return nil, fmt.Errorf("line %d: token %q has the same secret as token %q at line %d; give each token its own secret",
				entry.Line, token.Name, tokens[other].Name, root.Content[other].Line)
		}
		tokens[index], indexBySecret[token.Secret] = token, index
	}
	return tokens, nil
}

func parseToken(entry *yaml.Node) (token api.Token, err error) {
	fields, err := yamlfile.ListFields(entry)
	if err != nil {
		return token, err
	}
	var scope scopeEntry
	for _, field := range fields {
		switch err := setTokenField(&token, &scope, field); {
		case errors.Is(err, errUnknownTokenField):
			return token, fmt.Errorf("line %d: %w", field.Value.Line, err)
		case err != nil:
			return token, fmt.Errorf("line %d: field %q: %w", field.Value.Line, field.Name, err)
		}
	}
	if token.Name == "" || token.Rights == api.RightNone || utf8.RuneCountInString(token.Secret) < minSecretLength {
		return token, fmt.Errorf("line %d: a token needs a name, rights, and a secret of at least %d characters", entry.Line, minSecretLength)
	}
	if token.Scope, err = scope.buildScope(token.Rights); err != nil {
		return token, fmt.Errorf("line %d: token %q: %w", entry.Line, token.Name, err)
	}
	return token, nil
}

func setTokenField(token *api.Token, scope *scopeEntry, field yamlfile.Field) (err error) {
	switch field.Name {
	case "name":
		token.Name, err = yamlfile.GetText(field.Value)
	case "secret":
		token.Secret, err = yamlfile.GetText(field.Value)
	case "rights":
		var names []string
		if names, err = yamlfile.ListTexts(field.Value); err == nil {
			token.Rights, err = api.ParseRights(strings.Join(names, ","))
		}
	case "read":
		scope.read, err = parseFilter(field.Value)
	case "append":
		scope.append, err = parseFilter(field.Value)
	case "namespace":
		if scope.namespace, err = yamlfile.GetText(field.Value); err == nil {
			err = api.ValidateNamespace(scope.namespace)
		}
	default:
		err = errUnknownTokenField
	}
	return err
}
