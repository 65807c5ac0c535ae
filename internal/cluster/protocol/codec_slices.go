package protocol

import "slices"

const (
	// maxPreallocatedElements bounds the memory that an unverified length claims.
	maxPreallocatedElements = 4096
	// maxSlabElements bounds what one retained sub-slice can pin.
	maxSlabElements = 256
	// inputBytesPerSlabElement scales slabs to the remaining input, so a small
	// message allocates small slabs.
	inputBytesPerSlabElement = 16
)

// slabs hold the unused tails of the arrays from which short decoded slices are cut.
type slabs struct {
	fingerprints []Fingerprint
}

func (c *Codec) codeLength(length int) int {
	if c.decoding {
		return c.input.readLength()
	}
	c.appendUvarint(uint64(length))
	return length
}

// CodeSlice codes a slice with codeElement, typically a method expression such
// as (*Voter).Code. Every element must take at least one byte. An empty slice
// decodes as nil.
func CodeSlice[S ~[]T, T any](c *Codec, slice *S, codeElement func(*T, *Codec)) {
	codeElements(c, slice, c.codeLength(len(*slice)), codeElement)
}

// codeSlabSlice is CodeSlice for short slices that occur once per request.
func codeSlabSlice[T any](c *Codec, slice, slab *[]T, codeElement func(*T, *Codec)) {
	codeSlabElements(c, slice, slab, c.codeLength(getEncodedLength(c, slice)), codeElement)
}

// getEncodedLength does not read a slice that is being decoded: reading a new
// page before writing it would cause two page faults.
func getEncodedLength[T any](c *Codec, slice *[]T) int {
	if c.decoding {
		return 0
	}
	return len(*slice)
}

func codeSlabElements[T any](c *Codec, slice, slab *[]T, length int, codeElement func(*T, *Codec)) {
	if length == 0 {
		return
	}
	if c.decoding && length <= maxSlabElements {
		if length > len(*slab) {
			*slab = make([]T, min(maxSlabElements, length+len(c.input.getRest())/inputBytesPerSlabElement))
		}
		*slice, *slab = (*slab)[:length:length], (*slab)[length:]
	}
	codeElements(c, slice, length, codeElement)
}

// codeElements extends slice to length elements as the input proves to hold them.
func codeElements[S ~[]T, T any](c *Codec, slice *S, length int, codeElement func(*T, *Codec)) {
	for index := range length {
		if index == len(*slice) {
			if c.input.failed {
				return
			}
			growth := min(length-index, max(index, maxPreallocatedElements))
			*slice = slices.Grow(*slice, growth)[:index+growth]
		}
		codeElement(&(*slice)[index], c)
	}
}

// CodeOptional codes a pointer that may be nil.
func CodeOptional[T any](c *Codec, pointer **T, codeValue func(*T, *Codec)) {
	present := *pointer != nil
	c.Bool(&present)
	if !present {
		return
	}
	if c.decoding {
		*pointer = new(T)
	}
	codeValue(*pointer, c)
}
