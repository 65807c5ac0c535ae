//go:build !amd64 && !arm64

package entryindex

func prefetchLine(uintptr) {}

func prefetchLinePair(uintptr) {}
