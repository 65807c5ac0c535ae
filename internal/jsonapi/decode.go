// Package jsonapi is the JSON representation of requests, events and errors,
// shared by the HTTP API and the command line.
//
// Decoding is strict. Unknown, repeated or differently capitalized fields and
// invalid Unicode are errors, because ignoring or repairing them could remove
// a condition or change a tag.
package jsonapi

import (
	"bytes"
	"errors"
	"reflect"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wildgate/tagstore/dcb"
)

// Decode parses one JSON document into destination. It accepts a byte order
// mark, and leaves destination unchanged for empty input. The error has
// dcb.CodeInvalidArgument and names the field.
func Decode(document []byte, destination any) error {
	document = bytes.TrimPrefix(document, []byte("\ufeff"))
	if len(bytes.TrimSpace(document)) == 0 {
		return nil
	}
	err := json.Unmarshal(document, destination, json.RejectUnknownMembers(true))
	if err == nil {
		return nil
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return dcb.Errorf(dcb.CodeInvalidArgument, "invalid JSON in %.200s at byte %d: %v", formatPath(syntax.JSONPointer), syntax.ByteOffset, syntax.Err)
	}
	if semantic, ok := errors.AsType[*json.SemanticError](err); ok {
		return describeSemanticError(document, semantic)
	}
	return dcb.Errorf(dcb.CodeInvalidArgument, "invalid JSON: %v", err)
}

func describeSemanticError(document []byte, err *json.SemanticError) error {
	path := formatPath(err.JSONPointer)
	if errors.Is(err.Err, json.ErrUnknownName) {
		return dcb.Errorf(dcb.CodeInvalidArgument, "unknown field %.200q", path)
	}
	// The value is only quoted in the message, so a failure to read it is ignored.
	value, _ := jsontext.NewDecoder(bytes.NewReader(document[min(int(err.ByteOffset), len(document)):])).ReadValue()
	return dcb.Errorf(dcb.CodeInvalidArgument, "%.200s is %.60s; expected %s", path, []byte(value), describeType(err.GoType))
}

// formatPath turns /events/0/type into events[0].type.
func formatPath(pointer jsontext.Pointer) string {
	if pointer == "" {
		return "the document"
	}
	var path strings.Builder
	for token := range pointer.Tokens() {
		if _, err := strconv.Atoi(token); err == nil {
			path.WriteString("[" + token + "]")
		} else {
			path.WriteString("." + token)
		}
	}
	return strings.TrimPrefix(path.String(), ".")
}

var kindDescriptions = map[reflect.Kind]string{
	reflect.Bool:   "true or false",
	reflect.Int64:  "a 64-bit integer",
	reflect.Uint64: "a non-negative 64-bit integer",
	reflect.String: "a string",
	reflect.Slice:  "an array",
	reflect.Map:    "an object",
	reflect.Struct: "an object",
}

func describeType(expected reflect.Type) string {
	switch {
	case expected == reflect.TypeFor[[]byte]():
		return "a base64 string"
	case expected != nil && kindDescriptions[expected.Kind()] != "":
		return kindDescriptions[expected.Kind()]
	default:
		return "another type"
	}
}
