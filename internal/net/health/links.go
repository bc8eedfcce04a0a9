package health

import "slices"

// MarkDisconnected impairs the fewest healthy members so that all the others hear each other, as the
// members of a bare quorum must. A link is down if either end says so, since each direction has its own
// connections. A false accuser lowers the margin by at most one, as its silence would.
func (a Assessment) MarkDisconnected() {
	var healthy []*Member
	for index := range a.Members {
		if a.Members[index].Impairments == 0 {
			healthy = append(healthy, &a.Members[index])
		}
	}
	// Of two equal choices the earlier member stays, so an accuser is impaired rather than the accused.
	accusationCounts := map[*Member]int{}
	for _, member := range healthy {
		for _, other := range healthy {
			if slices.Contains(member.UnheardPeers, other.Name) {
				accusationCounts[member]++
			}
		}
	}
	slices.SortStableFunc(healthy, func(x, y *Member) int { return accusationCounts[x] - accusationCounts[y] })
	connected := findLargestClique(healthy)
	for _, member := range healthy {
		member.Impairments = Disconnected.If(!slices.Contains(connected, member))
	}
}

// findLargestClique returns a largest subset of members within which no link is down.
func findLargestClique(members []*Member) []*Member {
	if len(members) == 0 {
		return nil
	}
	first, others := members[0], members[1:]
	neighbours := slices.DeleteFunc(slices.Clone(others), func(other *Member) bool {
		return slices.Contains(first.UnheardPeers, other.Name) || slices.Contains(other.UnheardPeers, first.Name)
	})
	withFirst := append(findLargestClique(neighbours), first)
	if len(neighbours) == len(others) {
		return withFirst
	}
	if withoutFirst := findLargestClique(others); len(withoutFirst) > len(withFirst) {
		return withoutFirst
	}
	return withFirst
}
