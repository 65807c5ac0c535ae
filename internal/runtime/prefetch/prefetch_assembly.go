//go:build amd64 || arm64

package prefetch

// Go has no prefetch intrinsic outside of its runtime. These instructions never fault.

// StartLine starts to load the cache line of address.
func StartLine(address uintptr)

// StartLinePair starts to load the cache line of address, and the next one.
func StartLinePair(address uintptr)

// StartRange starts to load the cache lines of byteCount bytes from address, for writing.
func StartRange(address, byteCount uintptr)

// startLines requires at least one address.
//
//go:noescape
func startLines(addresses []uintptr)
