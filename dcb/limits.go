package dcb

// Size limits of requests.
const (
	MaxEventDataBytes = 1 << 20
	MaxEventTags      = 64
	// MaxNameBytes bounds a tag, a type and an idempotency key.
	MaxNameBytes    = 255
	MaxAppendEvents = 4096
	MaxAppendBytes  = 8 << 20
	// MaxQueryItems bounds the items of a query or count, and the limits of an append.
	MaxQueryItems = 1024
	// MaxChainDistance bounds how far back a chain member's dependency may be.
	MaxChainDistance = 1 << 16
)
