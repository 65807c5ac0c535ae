// Package jsonapi is the JSON representation of requests, events and errors,
// shared by the HTTP API and the command line.
//
// Decoding is strict. Unknown, repeated or differently capitalized fields, invalid
// Unicode and null in a list or map of strings are errors, because ignoring or repairing
// them could remove a condition or change a value. Event data is opaque, and may be any JSON value.
package jsonapi

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"reflect"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wildgate/tagstore/dcb"
)

// maxUncountedBytes is the size up to which decoding takes a few MiB at worst. In
// a larger document, decoding stops at the first list or map that exceeds its limit.
const maxUncountedBytes = 32 << 10

var (
	strictOptions   = json.RejectUnknownMembers(true)
	entryCheckers   = json.JoinUnmarshalers(json.UnmarshalFromFunc(checkEntryCount), json.UnmarshalFromFunc(refuseNullEntry))
	checkingOptions = json.JoinOptions(strictOptions, json.WithUnmarshalers(entryCheckers))
	// dataOptions allow repeated names and unpaired surrogate escapes, as RFC 8259
	// does. They also allow bytes that are not UTF-8, which their users must refuse.
	dataOptions = json.JoinOptions(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
)

// checkEntryCount runs before each value, and leaves its decoding to the default.
func checkEntryCount(decoder *jsontext.Decoder, _ any) error {
	kind, count := decoder.StackIndex(decoder.StackDepth())
	if kind == '{' {
		count /= 2 // Names and values are counted separately.
	}
	// Every limit is a multiple of the smallest, and building the pointer allocates.
	if count > 0 && count%dcb.MaxEventTags == 0 {
		container := decoder.StackPointer().Parent()
		if maxCount, ok := dcb.GetMaxEntries(container.LastToken()); ok && int(count) >= maxCount {
			return dcb.NewTooManyEntriesError(formatPath(container), maxCount)
		}
	}
	return errors.ErrUnsupported
}

// refuseNullEntry runs before each string. The default would store null as an empty string, which is
// right only for a field: there null means that the field is absent. The only map of strings is metadata.
func refuseNullEntry(decoder *jsontext.Decoder, _ *string) error {
	if decoder.PeekKind() != 'n' {
		return errors.ErrUnsupported
	}
	kind, _ := decoder.StackIndex(decoder.StackDepth())
	if kind != '[' && decoder.StackPointer().Parent().LastToken() != "metadata" {
		return errors.ErrUnsupported
	}
	if err := decoder.SkipValue(); err != nil {
		return err
	}
	return dcb.Errorf(dcb.CodeInvalidArgument, "%.200s is null; expected a string", formatPath(decoder.StackPointer()))
}

// CountMetadataEntries returns an upper bound of the entries in the metadata of documents, which may be the lines of a batch. It decodes no value.
func CountMetadataEntries(documents []byte) (entryCount int) {
	// Most documents have no such name, however it is escaped.
	if !bytes.Contains(documents, []byte(`"metadata"`)) && !bytes.Contains(documents, []byte(`\u00`)) {
		return 0
	}
	for decoder := jsontext.NewDecoder(bytes.NewBuffer(documents), dataOptions); ; {
		token, err := decoder.ReadToken()
		if kind, count := decoder.StackIndex(decoder.StackDepth()); err == nil && kind == '{' && count%2 == 1 && token.String() == "metadata" {
			var value jsontext.Value
			value, err = decoder.ReadValue()
			entryCount += bytes.Count(value, []byte(":"))
		}
		if errors.Is(err, io.EOF) {
			return entryCount
		} else if err != nil {
			return bytes.Count(documents, []byte(":"))
		}
	}
}

// Decode parses one JSON document into destination. It accepts a byte order
// mark, and leaves destination unchanged for empty input. The error has
// dcb.CodeInvalidArgument and names the field.
func Decode(document []byte, destination any) error {
	document = bytes.TrimPrefix(document, []byte("\ufeff"))
	if len(bytes.TrimSpace(document)) == 0 {
		return nil
	}
	options := strictOptions
	if len(document) > maxUncountedBytes || bytes.Contains(document, []byte("null")) {
		options = checkingOptions
	}
	err := json.Unmarshal(document, destination, options)
	if _, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		err = decodeWithOpaqueData(document, destination)
	}
	if err == nil {
		return nil
	}
	if refusal, ok := errors.AsType[*dcb.Error](err); ok {
		return refusal
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return dcb.Errorf(dcb.CodeInvalidArgument, "invalid JSON in %.200s at byte %d: %v", formatPath(syntax.JSONPointer), syntax.ByteOffset, syntax.Err)
	}
	if semantic, ok := errors.AsType[*json.SemanticError](err); ok {
		return describeSemanticError(document, semantic)
	}
	return dcb.Errorf(dcb.CodeInvalidArgument, "invalid JSON: %v", err)
}

// decodeWithOpaqueData applies the strict rules only outside event data. Options
// hold for a whole document, so it decodes with dataOptions, and then validates a
// copy in which each data value is a 0 padded to the same length.
func decodeWithOpaqueData(document []byte, destination any) error {
	masked := bytes.Clone(document)
	dataReader := json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, data *jsontext.Value) error {
		value, err := decoder.ReadValue()
		if err == nil && utf8.Valid(value) {
			*data = value.Clone()
			copy(masked[int(decoder.InputOffset())-len(value):], "0"+strings.Repeat(" ", len(value)-1))
		}
		return err
	})
	err := json.Unmarshal(document, destination, dataOptions, json.WithUnmarshalers(json.JoinUnmarshalers(entryCheckers, dataReader)))
	discarded := reflect.New(reflect.TypeOf(destination).Elem()).Interface()
	return cmp.Or(json.Unmarshal(masked, discarded, checkingOptions), err)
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
