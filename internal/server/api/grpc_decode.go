package api

import (
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// An empty list element takes 2 bytes on the wire and up to 200 in memory. The
// elements of a large message are therefore counted before it is decoded.

const (
	// maxUncountedBytes is the size up to which decoding takes a few MiB at worst.
	maxUncountedBytes = 32 << 10
	// maxMessageWeight bounds all fields of a message together, at about 16 bytes
	// of memory per unit. The largest valid append weighs 2.1 million.
	maxMessageWeight = 3 << 20
	submessageWeight = 16
)

// generatedMessage is a message of package tagstorev1.
type generatedMessage interface {
	proto.Message
	UnmarshalVT([]byte) error
}

// decodeMessage returns a dcb.CodeInvalidArgument error for a malformed message or too many elements.
// It first passes the number of map entries of a large message to reserveMaps, and returns the error of that.
func decodeMessage(encoded []byte, message generatedMessage, reserveMaps func(entryCount int) error) error {
	if len(encoded) > maxUncountedBytes {
		var totals messageTotals
		if err := getSchema(message.ProtoReflect().Descriptor()).checkCounts(encoded, &totals); err != nil {
			return err
		}
		if err := reserveMaps(totals.mapEntryCount); err != nil {
			return err
		}
	}
	if err := message.UnmarshalVT(encoded); err != nil {
		return newMalformedError(err)
	}
	return nil
}

func newMalformedError(cause error) *dcb.Error {
	return dcb.Errorf(dcb.CodeInvalidArgument, "encoding is not valid protobuf: %v", cause)
}

// schema describes the fields of a message by field number. No request type is recursive.
type schema []fieldSchema

type fieldSchema struct {
	name             string
	maxCount, weight int
	isList, isPacked bool
	isMap            bool
	fields           schema
}

// schemas caches a schema per protoreflect.MessageDescriptor.
var schemas sync.Map

func getSchema(descriptor protoreflect.MessageDescriptor) schema {
	if cached, ok := schemas.Load(descriptor); ok {
		return cached.(schema)
	}
	var built schema
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		described := fieldSchema{name: field.JSONName(), maxCount: maxMessageWeight, weight: 1, isList: field.IsList(), isPacked: field.IsPacked(), isMap: field.IsMap()}
		if maxCount, ok := dcb.GetMaxEntries(described.name); ok && descriptor.ParentFile() == tagstorev1.File_tagstore_v1_event_store_proto {
			described.maxCount = maxCount
		}
		if field.Message() != nil && !field.IsMap() {
			described.fields, described.weight = getSchema(field.Message()), submessageWeight
		}
		built = append(built, make(schema, max(0, int(field.Number())+1-len(built)))...)
		built[field.Number()] = described
	}
	schemas.Store(descriptor, built)
	return built
}

type messageTotals struct{ weight, mapEntryCount int }

// checkCounts adds the fields of encoded to totals.
func (s schema) checkCounts(encoded []byte, totals *messageTotals) *dcb.Error {
	counts := append(make([]int, 0, 16), make([]int, len(s))...)
	for len(encoded) > 0 {
		number, content, err := consumeField(&encoded)
		if err != nil {
			return err
		}
		if int(number) >= len(s) || s[number].name == "" {
			continue
		}
		field := &s[number]
		counts[number]++
		totals.weight += field.weight
		if field.isPacked {
			totals.weight += len(content)
		} else if field.isMap {
			totals.mapEntryCount++
		}
		if counts[number] > field.maxCount {
			return dcb.NewTooManyEntriesError(field.name, field.maxCount)
		}
		if totals.weight > maxMessageWeight {
			return dcb.Errorf(dcb.CodeInvalidArgument, "%s: the message has more entries than any valid request", field.name)
		}
		if field.fields == nil {
			continue
		}
		if err := field.fields.checkCounts(content, totals); err != nil {
			err.Message = field.formatPath(counts[number]-1) + "." + err.Message
			return err
		}
	}
	return nil
}

func (f *fieldSchema) formatPath(index int) string {
	if f.isList {
		return fmt.Sprintf("%s[%d]", f.name, index)
	}
	return f.name
}

// consumeField removes the first field from encoded, and returns its value without a length prefix.
func consumeField(encoded *[]byte) (number protowire.Number, content []byte, err *dcb.Error) {
	number, wireType, tagLength := protowire.ConsumeTag(*encoded)
	if tagLength < 0 {
		return 0, nil, newMalformedError(protowire.ParseError(tagLength))
	}
	content = (*encoded)[tagLength:]
	length := protowire.ConsumeFieldValue(number, wireType, content)
	if length < 0 {
		return 0, nil, newMalformedError(protowire.ParseError(length))
	}
	content, *encoded = content[:length], content[length:]
	if wireType == protowire.BytesType {
		content, _ = protowire.ConsumeBytes(content)
	}
	return number, content, nil
}

// findField returns the content of the first field of a message with fieldNumber, or nil.
func findField(encoded []byte, fieldNumber protowire.Number) []byte {
	for {
		if number, content, err := consumeField(&encoded); err != nil || number == fieldNumber {
			return content
		}
	}
}

// findVarint is findField for an integer. It returns 0 for an absent field.
func findVarint(encoded []byte, fieldNumber protowire.Number) uint64 {
	value, _ := protowire.ConsumeVarint(findField(encoded, fieldNumber))
	return value
}
