package ingress

import "slices"

// An indexSet holds log indexes. It is exact for the 262,144 below the highest, and may hold any older one.
type indexSet [4096]struct {
	number int64
	bits   uint64
}

func (s *indexSet) addIndex(index int64) {
	block := &s[index/64%int64(len(s))]
	if block.number < index/64 {
		block.number, block.bits = index/64, 0
	}
	if block.number == index/64 {
		block.bits |= 1 << (index % 64)
	}
}

func (s *indexSet) hasIndex(index int64) bool {
	block := &s[index/64%int64(len(s))]
	return block.number > index/64 || block.number == index/64 && block.bits>>(index%64)&1 == 1
}

// isFailover reports whether the author of the request at index asks this replica for it for the first
// time, as a host does whose entry replica has failed. Any other replay is waste.
func (c *completion) isFailover(s *submission, index int64) bool {
	isAuthor := func(w *waiter) bool { return w.client != nil && w.key == s.Verified.Author }
	return !c.served.hasIndex(index) && slices.ContainsFunc(s.waiters, isAuthor)
}
