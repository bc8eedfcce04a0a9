//go:build !linux

package chaos

import (
	"errors"
	"net"
)

func findDialler(net.Conn, map[string]int) (string, error) {
	return "", errors.New("partitions need Linux")
}

func isStopped(int) bool { return true }
