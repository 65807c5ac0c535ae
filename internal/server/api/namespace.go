package api

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/wildgate/tagstore/dcb"
)

// namespaceMarker, the namespace and a slash precede the stored idempotency keys and checkpoint tags of a token with a namespace.
const namespaceMarker = "tagstore.ns:"

// A namespace has no slash, so the prefix of one never starts with that of another.
var namespacePattern = regexp.MustCompile(`^[a-z0-9._-]{1,32}$`)

// ValidateNamespace refuses a name that cannot be a Scope.Namespace.
func ValidateNamespace(name string) error {
	if !namespacePattern.MatchString(name) {
		return fmt.Errorf("the namespace is %.40q; expected 1 to 32 lower-case letters, digits, dots, hyphens or underscores", name)
	}
	return nil
}

func (t *Token) getNamespace() string {
	if t.Scope == nil {
		return ""
	}
	return t.Scope.Namespace
}

func (t *Token) scopeKey(key *string) error {
	if *key == "" {
		return nil
	}
	return t.addNamespace("idempotencyKey", key)
}

// scopeCheckpointTags reports whether tags, those of a checkpoint or of an item for checkpoints, now belong to the namespace of t.
func (t *Token) scopeCheckpointTags(tags []string) (isOwn bool, err error) {
	for index := range tags {
		if err := t.addNamespace("the tag of a checkpoint", &tags[index]); err != nil {
			return false, err
		}
	}
	return t.Scope.Namespace != "" && len(tags) > 0, nil
}

// addNamespace also keeps a token without a namespace out of all namespaces.
func (t *Token) addNamespace(field string, name *string) error {
	namespace := t.Scope.Namespace
	if namespace == "" {
		if strings.HasPrefix(*name, namespaceMarker) {
			return dcb.Errorf(dcb.CodePermissionDenied, "%s starts with %q, but token %q has no namespace", field, namespaceMarker, t.Name)
		}
		return nil
	}
	if maxBytes := dcb.MaxNameBytes - len(namespaceMarker) - len(namespace) - len("/"); len(*name) > maxBytes {
		return dcb.Errorf(dcb.CodeInvalidArgument, "%s has %d bytes; the maximum in namespace %q is %d", field, len(*name), namespace, maxBytes)
	}
	*name = namespaceMarker + namespace + "/" + *name
	return nil
}

func getCheckpointHint(types ...string) string {
	if slices.Contains(types, dcb.CheckpointType) {
		return "; for projections, give the token a namespace"
	}
	return ""
}
