// Package fairshare divides a bounded resource among keys, so that one key may use much of it while no
// other needs it, and none can lock the others out.
package fairshare

// A Budget divides a resource that cannot be evicted, and that its holders release by themselves. A key
// may hold as much as remains free: half if it is alone, and 1/(n+1) if n keys keep reserving, so room
// remains for one more. It is not safe for concurrent use, and the zero value is empty.
type Budget[K comparable] struct {
	amounts     map[K]int
	totalAmount int
}

// Reserve charges amount to key, and reports whether its share of capacity had room.
func (b *Budget[K]) Reserve(key K, amount, capacity int) bool {
	if b.amounts[key]+amount > capacity-b.totalAmount-amount {
		return false
	}
	if b.amounts == nil {
		b.amounts = map[K]int{}
	}
	b.amounts[key] += amount
	b.totalAmount += amount
	return true
}

// Release returns an amount that key has reserved.
func (b *Budget[K]) Release(key K, amount int) {
	b.amounts[key] -= amount
	b.totalAmount -= amount
	if b.amounts[key] == 0 {
		delete(b.amounts, key)
	}
}

// GetTotal returns the amount that all keys hold.
func (b *Budget[K]) GetTotal() int { return b.totalAmount }
