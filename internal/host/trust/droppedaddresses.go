package trust

import (
	"slices"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A recovery may drop the links in which members have moved, but the members stay at those addresses. The host
// uses them like configured addresses until its chain has them again.

const droppedAddressFileSuffix = ".replicas"

// ListDroppedAddresses returns the members' addresses that only a dropped link has.
func (s *Store) ListDroppedAddresses() []string { return s.current.Load().droppedAddresses }

// setChain replaces the chain. If isPreviousDropped is set, it keeps the latest addresses of the previous one.
func (s *snapshot) setChain(chain *verify.Chain, isPreviousDropped bool) {
	var addresses []string
	if isPreviousDropped {
		for _, member := range s.chain.Latest().Members {
			addresses = append(addresses, member.Address)
		}
	}
	s.chain, s.droppedAddresses = chain, selectUnloggedAddresses(append(addresses, s.droppedAddresses...), chain)
}

// selectUnloggedAddresses returns the first MaxMembers distinct, valid addresses that no latest member of chain has. Chain may be nil.
func selectUnloggedAddresses(addresses []string, chain *verify.Chain) (selected []string) {
	for _, address := range addresses {
		isLogged := chain != nil && slices.ContainsFunc(chain.Latest().Members, func(member schema.Member) bool { return member.Address == address })
		if !isLogged && len(selected) < schema.MaxMembers && !slices.Contains(selected, address) && schema.ValidateMemberAddress(address) == nil {
			selected = append(selected, address)
		}
	}
	return selected
}
