package trie

// VisitValues calls visit with each value in key order. Unlike All it allocates nothing for them, so visit must not retain one.
func (t Trie) VisitValues(visit func(value []byte)) {
	var buffer []byte
	var visitNode func(Node)
	visitNode = func(n Node) {
		switch {
		case n.IsZero():
		case n.IsLeaf():
			buffer = n.AppendValue(buffer[:0])
			visit(buffer)
		default:
			left, right := n.Child(0), n.Child(1)
			right.Prefetch()
			visitNode(left)
			visitNode(right)
		}
	}
	visitNode(t.RootNode())
}
