//go:build !linux

package transport

import "net"

func readDelivery(net.Conn) (deliveredCount, queuedCount uint64, ok bool) { return 0, 0, false }
