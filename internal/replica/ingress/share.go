package ingress

import (
	"slices"

	"github.com/lomafreight/septet/schema"
)

const (
	// unexecutedPerMember is the mean share of the requests that may await execution. Slots execute in order,
	// so a control operation cannot overtake those as it overtakes the ones that await signatures.
	unexecutedPerMember = 1024
	minUnexecuted       = unexecutedPerMember / 8
)

// computeUnexecutedLimit counts the entries by which this replica lags its peers against its window. Every quorum may need it,
// so it leaves the requests' checks, signatures and replies to those that have time. See journal/burst-windows.md.
func (f *Frontend) computeUnexecutedLimit() int {
	limit := f.computeMaxUnexecuted(f.CountLoad()) + f.countUnexecutedInTransit()
	return max(limit-int(min(f.Committer.GetExecutionLag(), int64(limit))), minUnexecuted+f.countInTransit())
}

// computeMaxUnexecuted returns this replica's share in proportion to its backlog, so that unequal backlogs
// end together. See journal/burst-roofline.md.
func (f *Frontend) computeMaxUnexecuted(ownLoad int) int {
	peerLoads := make([]int64, 0, schema.MaxMembers)
	for _, other := range f.Peers.ListResponsiveMembers() {
		peerLoads = append(peerLoads, other.Announced.Load)
	}
	membership := f.GetChain().Latest()
	return computeShare(int64(ownLoad), peerLoads, len(membership.Members), membership.MaxFaulty())
}

// computeShare counts a peer as at most as loaded as some correct member is. It sorts peerLoads.
func computeShare(ownLoad int64, peerLoads []int64, memberCount, maxFaulty int) int {
	slices.Sort(peerLoads)
	maxLoad, totalLoad := ownLoad, max(ownLoad, 1)
	if len(peerLoads) > maxFaulty {
		maxLoad = max(ownLoad, peerLoads[len(peerLoads)-1-maxFaulty])
	}
	for _, load := range peerLoads {
		totalLoad += min(load, maxLoad)
	}
	return max(minUnexecuted, int(unexecutedPerMember*int64(memberCount)*ownLoad/totalLoad))
}
