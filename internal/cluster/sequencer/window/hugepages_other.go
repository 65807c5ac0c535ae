//go:build !linux

package window

func adviseHugePages([]byte) {}
