package ingress

// minUnexecuted is each member's equal share of the requests that may await execution. Slots execute in
// order, so a control operation cannot overtake those as it overtakes the ones that await signatures.
const minUnexecuted = 1024

// computeMaxUnexecuted returns this replica's share of all members' minUnexecuted, in proportion to its
// backlog, so that unequal backlogs end together. A peer counts as at most as loaded as this replica,
// so no claim takes the share below minUnexecuted. See journal/burst-cost.md.
func (i *Intake) computeMaxUnexecuted(ownLoad int) int {
	totalLoad := max(ownLoad, 1)
	for _, other := range i.Peers.ListResponsiveMembers() {
		totalLoad += int(min(other.Announced.Load, int64(ownLoad)))
	}
	return max(minUnexecuted, minUnexecuted*len(i.GetChain().Latest().Members)*ownLoad/totalLoad)
}
