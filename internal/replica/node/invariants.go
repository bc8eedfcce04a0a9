package node

// CheckStateInvariants is for the simulator, in which no stage of execution runs at the same time.
func (n *Node) CheckStateInvariants() error { return n.ledger.CheckStateInvariants() }
