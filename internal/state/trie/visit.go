package trie

// VisitValues calls visit with each value in key order. Unlike All it allocates nothing for them, so visit must not retain one.
func (t Trie) VisitValues(visit func(value []byte)) {
	defer t.pin.KeepAlive()
	var buffer []byte
	t.root.visitLeaves(nil, false, func(leaf node) bool {
		buffer = append(buffer[:0], leaf.getValue()...)
		visit(buffer)
		return true
	})
}
