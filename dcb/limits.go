package dcb

// Size limits of requests.
const (
	MaxEventDataBytes = 1 << 20
	MaxEventTags      = 64
	// MaxNameBytes bounds a tag, a type and an idempotency key.
	MaxNameBytes    = 255
	MaxAppendEvents = 4096
	// MaxAppendBytes bounds the data of an append's events. MaxAppendTotalBytes
	// bounds their data, types, tags and metadata together.
	MaxAppendBytes      = 8 << 20
	MaxAppendTotalBytes = 9 << 20
	// MaxQueryItems bounds the items of a query or count, and the limits of an append.
	MaxQueryItems = 1024
	// MaxItemTypes bounds the types of one query item. MaxEventTags bounds its tags.
	MaxItemTypes = 256
	// MaxQueryBytes bounds the types and tags of a query, a count, or an append's limits.
	MaxQueryBytes = 1 << 20
	// MaxMetadataEntries and MaxMetadataBytes bound the metadata of one event.
	MaxMetadataEntries = 256
	MaxMetadataBytes   = 64 << 10
	// MaxResultBytes bounds Receipt.Result.
	MaxResultBytes = 64 << 10
	// MaxNamespaceBytes bounds the name of a token's namespace.
	MaxNamespaceBytes = 32
	// MaxChainDistance bounds how far back a chain member's dependency may be.
	MaxChainDistance = 1 << 16
)

var maxEntriesByField = map[string]int{
	"events": MaxAppendEvents, "tags": MaxEventTags, "metadata": MaxMetadataEntries,
	"items": MaxQueryItems, "itemAfter": MaxQueryItems, "limits": MaxQueryItems, "types": MaxItemTypes,
}

// GetMaxEntries returns the limit of the list or map with the JSON name field,
// so that a decoder can refuse further entries before it allocates them.
func GetMaxEntries(field string) (maxCount int, isLimited bool) {
	maxCount, isLimited = maxEntriesByField[field]
	return maxCount, isLimited
}

// NewTooManyEntriesError returns the error of a decoder that stopped at such a limit.
func NewTooManyEntriesError(path string, maxCount int) *Error {
	return newInvalidError("%s has at least %d entries; the maximum is %d", path, maxCount+1, maxCount)
}
