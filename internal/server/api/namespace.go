package api

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/wildgate/tagstore/dcb"
)

const namespaceMarker = dcb.NamespaceMarker

// checkpointTagPrefix starts each tag of a checkpoint in a namespace, so that findCheckpointViolation recognizes it in any item.
const checkpointTagPrefix = "tagstore."

// A namespace has no slash, so the prefix of one never starts with that of another.
var namespacePattern = regexp.MustCompile(fmt.Sprintf(`^[a-z0-9._-]{1,%d}$`, dcb.MaxNamespaceBytes))

// ValidateNamespace refuses a name that cannot be a Scope.Namespace.
func ValidateNamespace(name string) error {
	if !namespacePattern.MatchString(name) {
		return errors.New("expected 1 to 32 lower-case letters, digits, dots, hyphens or underscores")
	}
	return nil
}

// GetNamespace returns "" for a token without one.
func (t *Token) GetNamespace() string {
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
	for index, tag := range tags {
		if t.Scope.Namespace != "" && !strings.HasPrefix(tag, checkpointTagPrefix) {
			return false, dcb.Errorf(dcb.CodePermissionDenied, "the tag of a checkpoint is %.80q; in a namespace, it must start with %q", tag, checkpointTagPrefix)
		}
		if err := t.addNamespace("the tag of a checkpoint", &tags[index]); err != nil {
			return false, err
		}
	}
	return t.Scope.Namespace != "" && len(tags) > 0, nil
}

// findCheckpointViolation refuses an item that could match the checkpoints of another namespace,
// or would miss those of s because its tags lack the prefix of the namespace.
func (s *Scope) findCheckpointViolation(item *dcb.QueryItem) string {
	if len(item.Types) > 0 && !slices.Contains(item.Types, dcb.CheckpointType) {
		return ""
	}
	if len(item.Tags) == 0 && !s.Read.IncludesAll {
		return " has no tags, and so matches the checkpoints of all namespaces"
	}
	for _, tag := range item.Tags {
		switch {
		case s.Namespace == "" && strings.HasPrefix(tag, namespaceMarker):
			return fmt.Sprintf(" has the tag %.80q, but the token has no namespace", tag)
		case s.Namespace != "" && strings.HasPrefix(tag, checkpointTagPrefix):
			return fmt.Sprintf(" has the tag %.80q and could match checkpoints; in a namespace, these need a query item whose only type is %q", tag, dcb.CheckpointType)
		}
	}
	return ""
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

// validateStoredAppend refuses an append that the prefixes of the namespace have made invalid. It must follow applyScope.
func (t *Token) validateStoredAppend(request any) error {
	stored, isAppend := request.(*dcb.AppendRequest)
	if !isAppend || t.Scope.Namespace == "" || !slices.ContainsFunc(stored.Events, func(event dcb.Event) bool { return event.Type == dcb.CheckpointType }) {
		return nil
	}
	err := (&dcb.AppendRequest{Events: stored.Events}).Validate()
	if err != nil {
		refusal := dcb.ConvertError(err)
		refusal.Message += fmt.Sprintf(", including the prefix that namespace %q adds to each tag of a checkpoint", t.Scope.Namespace)
		return refusal
	}
	return nil
}

func getCheckpointHint(types ...string) string {
	if slices.Contains(types, dcb.CheckpointType) {
		return "; for projections, give the token a namespace"
	}
	return ""
}
