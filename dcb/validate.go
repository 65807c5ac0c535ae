package dcb

import (
	"encoding/binary"
	"fmt"
	"slices"
	"unicode/utf8"
	"unsafe"
)

// A validation message starts with the path of the invalid field. Each level
// prepends its part with prependPath, so a valid request allocates nothing.

// Validate returns a CodeInvalidArgument error that names the first invalid field.
func (r *AppendRequest) Validate() error { return r.validateFields(MaxAppendTotalBytes) }

func (r *AppendRequest) validateFields(maxTotalBytes int) error {
	if isCheck := len(r.Events) == 0 && r.Condition != nil && r.Condition.Chain != nil; !isCheck {
		if err := validateEvents(r.Events, maxTotalBytes); err != nil {
			return prependPath(err, "events")
		}
	}
	return r.validateOptionalFields()
}

// Validate returns a CodeInvalidArgument error that names the first invalid field.
func (r *CheckRequest) Validate() error {
	if r.Condition != nil && r.Condition.Chain != nil {
		return newInvalidError("condition.chain is set; the check of a chain is an append without events")
	}
	return r.ToAppend().validateOptionalFields()
}

func (r *AppendRequest) validateOptionalFields() error {
	if r.IdempotencyKey != "" {
		if err := validateName(r.IdempotencyKey); err != nil {
			return prependPath(err, "idempotencyKey")
		}
	}
	if r.Condition != nil {
		if err := validateCondition(r.Condition); err != nil {
			return prependPath(err, "condition")
		}
	}
	if err := validateLimits(r.Limits); err != nil {
		return prependPath(err, "limits")
	}
	if err := validateSize(len(r.Receipt.Result), MaxResultBytes); err != nil {
		return prependPath(err, "result")
	}
	return nil
}

// Validate returns a CodeInvalidArgument error that names the first invalid field.
func (r *KeyRequest) Validate() error {
	if err := validateName(r.IdempotencyKey); err != nil {
		return prependPath(err, "idempotencyKey")
	}
	if err := validateNames(r.RequiredTags, MaxQueryItems); err != nil {
		return prependPath(err, "requiredTags")
	}
	return nil
}

// Validate returns a CodeInvalidArgument error that names the first invalid field.
func (r *ReadRequest) Validate() error {
	if err := validateItems(r.Query.Items); err != nil {
		return prependPath(err, "query.items")
	}
	if err := validateItemValues(r.ItemAfter, r.Query); err != nil {
		return prependPath(err, "itemAfter")
	}
	if !r.Times.IsZero() {
		return newInvalidError("since and until are valid only in a whole read, outside a batch; find the range of their positions first")
	}
	return r.Group.Validate()
}

// Validate returns a CodeInvalidArgument error that names the first invalid field.
func (r *CountRequest) Validate() error {
	if err := validateItems(r.Items); err != nil {
		return prependPath(err, "items")
	}
	return nil
}

// Validate returns a CodeInvalidArgument error that names the first invalid field.
func (r *SubscribeRequest) Validate() error {
	if r.Cursor != "" && (r.FromNow || r.After != 0) {
		return newInvalidError("cursor is %.60q; it cannot be combined with a position or with fromNow", r.Cursor)
	}
	if r.FromNow && r.After != 0 {
		return newInvalidError("after is %d; it cannot be combined with fromNow", r.After)
	}
	return (&ReadRequest{Query: r.Query, Group: r.Group}).Validate()
}

// NewMissingQueryError returns the error of a decoder for a condition that has
// no query, as opposed to a query without items.
func NewMissingQueryError() *Error {
	return newInvalidError(`condition.failIfEventsMatch is missing; use {"items": []} to match every event`)
}

func newInvalidError(format string, arguments ...any) *Error {
	return Errorf(CodeInvalidArgument, format, arguments...)
}

func prependPath(err *Error, format string, arguments ...any) *Error {
	if err != nil {
		err.Message = fmt.Sprintf(format, arguments...) + err.Message
	}
	return err
}

func validateSize(size, maximum int) *Error {
	if size <= maximum {
		return nil
	}
	err := newInvalidError(" has %d bytes; the maximum is %d", size, maximum)
	err.TooLarge = true
	return err
}

func validateCount(count, maximum int) *Error {
	if count <= maximum {
		return nil
	}
	return newInvalidError(" has %d entries; the maximum is %d", count, maximum)
}

// validateName requires UTF-8 because JSON and protobuf strings cannot carry
// other bytes, and every accepted event must be readable through both.
func validateName(name string) *Error {
	switch {
	case name == "":
		return newInvalidError(` is ""; it must not be empty`)
	case len(name) > MaxNameBytes:
		return newInvalidError(" (%.40q...) has %d bytes; the maximum is %d", name, len(name), MaxNameBytes)
	case !hasOnlyASCIIWords(name) && !utf8.ValidString(name):
		return newInvalidError(" (%q) is not valid UTF-8", name)
	}
	return nil
}

// hasOnlyASCIIWords recognizes ASCII names of 8 bytes or more. Unlike utf8.ValidString, it tests the last bytes as a word too.
func hasOnlyASCIIWords(name string) bool {
	const wordBytes, highBits = 8, 0x8080808080808080
	if len(name) < wordBytes {
		return false
	}
	encoded := unsafe.Slice(unsafe.StringData(name), len(name))
	union := binary.LittleEndian.Uint64(encoded[len(encoded)-wordBytes:])
	for ; len(encoded) > wordBytes; encoded = encoded[wordBytes:] {
		union |= binary.LittleEndian.Uint64(encoded)
	}
	return union&highBits == 0
}

func validateNames(names []string, maxCount int) *Error {
	if err := validateCount(len(names), maxCount); err != nil {
		return err
	}
	for i, name := range names {
		if err := validateName(name); err != nil {
			return prependPath(err, "[%d]", i)
		}
	}
	return nil
}

// validateList checks the length of list, each element, and the sum of the
// sizes that validateElement returns.
func validateList[T any](list []T, maxCount, maxBytes int, validateElement func(*T) (int, *Error)) *Error {
	if err := validateCount(len(list), maxCount); err != nil {
		return err
	}
	totalSize := 0
	for i := range list {
		size, err := validateElement(&list[i])
		if err != nil {
			return prependPath(err, "[%d]", i)
		}
		totalSize += size
	}
	return validateSize(totalSize, maxBytes)
}

func validateEvents(events []Event, maxTotalBytes int) *Error {
	if len(events) == 0 {
		return newInvalidError(" is empty; an append requires at least 1 event")
	}
	if err := validateList(events, MaxAppendEvents, maxTotalBytes, validateEvent); err != nil {
		return err
	}
	dataBytes := 0
	for i := range events {
		dataBytes += len(events[i].Data)
	}
	return prependPath(validateSize(dataBytes, MaxAppendBytes), "[*].data")
}

func validateEvent(event *Event) (int, *Error) {
	if err := validateName(event.Type); err != nil {
		return 0, prependPath(err, ".type")
	}
	if event.Type == ErasureType {
		return 0, newInvalidError(".type is %q, which only an erasure writes", ErasureType)
	}
	if event.Erased {
		return 0, newInvalidError(".erased is true; only an erasure sets it")
	}
	if event.Ordinary {
		return 0, newInvalidError(".ordinary is true; only a copy of an event of the type %q may set it", ErasureType)
	}
	if err := validateNames(event.Tags, MaxEventTags); err != nil {
		return 0, prependPath(err, ".tags")
	}
	if err := validateSize(len(event.Data), MaxEventDataBytes); err != nil {
		return 0, prependPath(err, ".data")
	}
	return event.GetSize(), prependPath(validateMetadata(event.Metadata), ".metadata")
}

func validateMetadata(metadata map[string]string) *Error {
	if len(metadata) == 0 {
		return nil
	}
	if err := validateCount(len(metadata), MaxMetadataEntries); err != nil {
		return err
	}
	for key, value := range metadata {
		if err := validateName(key); err != nil {
			return prependPath(err, " key")
		}
		if !utf8.ValidString(value) {
			return newInvalidError("[%q] (%.40q) is not valid UTF-8", key, value)
		}
	}
	return validateSize(getMetadataSize(metadata), MaxMetadataBytes)
}

func validateItems(items []QueryItem) *Error {
	return validateList(items, MaxQueryItems, MaxQueryBytes, validateItem)
}

func validateItem(item *QueryItem) (int, *Error) {
	if len(item.Types) == 0 && len(item.Tags) == 0 {
		return 0, newInvalidError(" has neither types nor tags")
	}
	if err := validateNames(item.Types, MaxItemTypes); err != nil {
		return 0, prependPath(err, ".types")
	}
	if slices.Contains(item.Types, ErasureType) {
		return 0, newInvalidError(".types has %q; set includesErasures in a query for the erased events instead", ErasureType)
	}
	return sumLengths(item.Types) + sumLengths(item.Tags), prependPath(validateNames(item.Tags, MaxEventTags), ".tags")
}

func validateItemValues(values []uint64, query Query) *Error {
	if len(values) != 0 && len(values) != len(query.Items) {
		return newInvalidError(" has %d entries; expected 0 or one per query item (%d)", len(values), len(query.Items))
	}
	return nil
}

func validateCondition(condition *AppendCondition) *Error {
	query := condition.FailIfEventsMatch
	if err := validateItems(query.Items); err != nil {
		return prependPath(err, ".failIfEventsMatch.items")
	}
	if err := validateItemValues(condition.ItemAfter, query); err != nil {
		return prependPath(err, ".itemAfter")
	}
	if condition.Chain == nil {
		return nil
	}
	return prependPath(validateChainLink(condition.Chain, query), ".chain")
}

func validateChainLink(link *ChainLink, query Query) *Error {
	if link.ID == 0 || link.Index == 0 {
		return newInvalidError(" has id %d and index %d; both must be greater than 0", link.ID, link.Index)
	}
	if err := validateCount(len(link.DependsOn), MaxChainDistance); err != nil {
		return prependPath(err, ".dependsOn")
	}
	for i, dependency := range link.DependsOn {
		if dependency == 0 || dependency >= link.Index || link.Index-dependency >= MaxChainDistance {
			return newInvalidError(".dependsOn[%d] is %d; expected a positive index that precedes index %d by less than %d",
				i, dependency, link.Index, MaxChainDistance)
		}
	}
	if err := validateItemValues(link.HandoffIDs, query); err != nil {
		return prependPath(err, ".handoffIds")
	}
	return prependPath(validateItemValues(link.SeenCounts, query), ".seenCounts")
}

func validateLimits(limits []Limit) *Error {
	return validateList(limits, MaxQueryItems, MaxQueryBytes, func(limit *Limit) (int, *Error) {
		if limit.MaxCount == nil && limit.MinCount == nil && limit.MaxQuantity == nil && limit.MinQuantity == nil {
			return 0, newInvalidError(" has none of maxCount, minCount, maxQuantity and minQuantity")
		}
		if limit.MaxCount != nil && limit.MinCount != nil && *limit.MinCount > *limit.MaxCount {
			return 0, newInvalidError(".minCount is %d, which exceeds maxCount %d", *limit.MinCount, *limit.MaxCount)
		}
		if limit.MaxQuantity != nil && limit.MinQuantity != nil && *limit.MinQuantity > *limit.MaxQuantity {
			return 0, newInvalidError(".minQuantity is %d, which exceeds maxQuantity %d", *limit.MinQuantity, *limit.MaxQuantity)
		}
		size, err := validateItem(&limit.Item)
		return size, prependPath(err, ".item")
	})
}
