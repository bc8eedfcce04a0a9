//go:build !linux

package packetinfo

// ClearInterfaceIndex does nothing on this system.
func ClearInterfaceIndex([]byte) {}
