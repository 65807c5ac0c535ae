//go:build amd64 || arm64

package entryindex

// Go has no prefetch intrinsic outside of its runtime. These instructions are hints, and never fault.

func prefetchLine(address uintptr)

func prefetchLinePair(address uintptr)
