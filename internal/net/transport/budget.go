package transport

import (
	"errors"
	"sync"

	"github.com/lomafreight/septet/internal/base/fairshare"
)

// A server lets each client buffer freeClientByteCount bytes in a partial frame, and as many in the send
// queue. Any excess comes out of sharedClientByteCount.
const (
	freeClientByteCount   = 8 << 10
	sharedClientByteCount = 512 << 20
)

var errBudgetExhausted = errors.New("the source address has filled its share of the replica's buffer")

// A byteBudget bounds the memory in the buffers of all clients, and divides it among source addresses.
type byteBudget struct {
	mutex    sync.Mutex
	capacity int
	shares   fairshare.Budget[string]
}

// resize accounts for a change of size in a buffer of source. It fails only if the buffer grows.
func (b *byteBudget) resize(source string, oldByteCount, newByteCount int) bool {
	growth := max(newByteCount, freeClientByteCount) - max(oldByteCount, freeClientByteCount)
	if growth == 0 {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if growth > 0 {
		return b.shares.Reserve(source, growth, b.capacity)
	}
	b.shares.Release(source, -growth)
	return true
}
