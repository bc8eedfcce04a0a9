package httpserver

import (
	"net"
	"net/http"
	"net/netip"
	"sync"

	"github.com/lomafreight/septet/internal/base/fairshare"
)

// A SourceBudget divides Capacity among the source addresses of requests, as a fairshare.Budget does:
// one source gets at most half. It is safe for concurrent use.
type SourceBudget struct {
	Capacity int

	mutex  sync.Mutex
	shares fairshare.Budget[netip.Prefix]
}

// Reserve charges amount to the source of request until release is called. It returns nil if the
// source's share has no room.
func (b *SourceBudget) Reserve(request *http.Request, amount int) (release func()) {
	address, _ := netip.ParseAddrPort(request.RemoteAddr) // all other addresses share the zero prefix
	source := fairshare.GetSource(net.TCPAddrFromAddrPort(address))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.shares.Reserve(source, amount, b.Capacity) {
		return nil
	}
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.shares.Release(source, amount)
	}
}
