package blocking

import (
	"slices"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A recovery may drop the links in which members have moved, but the members stay at those addresses. The client
// uses them like Config.Replicas until its chain has them again.

// The state file's name with droppedAddressFileSuffix is that of a file with one address on each line.
const droppedAddressFileSuffix = ".replicas"

// setChainLocked replaces the chain. If isPreviousDropped is set, it keeps the latest addresses of the previous one.
func (t *trustStore) setChainLocked(chain *verify.Chain, isPreviousDropped bool) {
	var addresses []string
	if isPreviousDropped {
		for _, member := range t.chain.Latest().Members {
			addresses = append(addresses, member.Address)
		}
	}
	t.chain, t.droppedAddresses = chain, selectUnloggedAddresses(append(addresses, t.droppedAddresses...), chain)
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

func (t *trustStore) listDroppedAddresses() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.droppedAddresses
}

func (t *trustStore) loadDroppedAddresses() {
	t.savedAddresses = t.config.readAddressFile(droppedAddressFileSuffix)
	t.droppedAddresses = selectUnloggedAddresses(t.savedAddresses, t.chain)
}

// saveDroppedAddresses writes the file if the addresses have changed. The caller holds saveMutex.
func (t *trustStore) saveDroppedAddresses() {
	if addresses := t.listDroppedAddresses(); !slices.Equal(addresses, t.savedAddresses) {
		t.config.writeAddressFile(droppedAddressFileSuffix, addresses)
		t.savedAddresses = addresses
	}
}
