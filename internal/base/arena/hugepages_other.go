//go:build !linux

package arena

// RequestHugePages has no effect on this system.
func RequestHugePages([]byte) {}
