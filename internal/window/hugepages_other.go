//go:build !linux

package window

// allocateTable returns length zero elements.
func allocateTable[T any](length int) []T { return make([]T, length) }
