//go:build !linux

package doctor

func isInMemory(string) bool { return false }
