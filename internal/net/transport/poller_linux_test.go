package transport

import (
	"runtime"
	"testing"
)

func TestIdleClientsHaveNoGoroutine(t *testing.T) {
	const clientCount = 90
	n, _ := newEchoNode(t)
	startNodes(n)
	initialCount := runtime.NumGoroutine()
	for range clientCount {
		requireEcho(t, n.dialAsClient(nil), []byte{1})
	}
	waitUntil(t, "the connections' goroutines have ended", func() bool { return runtime.NumGoroutine() <= initialCount })
}
