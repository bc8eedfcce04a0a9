package history

import "fmt"

// An operationKey holds all that a record says about the operation of a call.
type operationKey struct {
	tag                    uint64
	name                   instanceName
	address, publicKeyInfo string
}

// checkOutcomes checks that each successful write has an entry of its own, and that the final log holds an
// operation no more often than calls have succeeded with it or left its outcome unknown.
func (c *checker) checkOutcomes() {
	callsByKey, owners, lastIndexes := map[operationKey][]*observation{}, map[int64]*observation{}, map[instanceName]int64{}
	for _, o := range c.listObservations(KindIssue, KindRegister, KindDeregister) {
		key := operationKey{writeTags[o.Kind], instanceName{o.Service, o.Instance}, o.Address, string(o.PublicKeyInfo)}
		callsByKey[key] = append(callsByKey[key], o)
		if o.index == 0 {
			continue
		}
		var err error
		if owner := owners[o.index]; owner == nil {
			owners[o.index] = o
		} else if owner.Start != o.Start && owner.Address == o.Address && owner.Instance == o.Instance { // Another operation shows a fork.
			err = fmt.Errorf("the receipt for index %d is that of another call, at %v", o.index, owner.Start)
		}
		c.recordResult(Outcomes, o, err)
		lastIndexes[key.name] = max(lastIndexes[key.name], o.index)
	}
	allowedCounts := map[operationKey]int{}
	for key, calls := range callsByKey {
		for _, o := range calls {
			if !o.Rejected && !o.Unsent {
				allowedCounts[key]++
			}
		}
	}
	for s, err := range decodeSlots(c.Log) {
		if err != nil {
			return // checkLog reports it.
		}
		for _, r := range s.requests {
			key := operationKey{r.tag, r.name, r.address, string(r.publicKeyInfo)}
			// A record omits its last calls, which may repeat any operation that has no new key.
			if calls := callsByKey[key]; calls != nil && (r.tag == tagIssue || r.index <= lastIndexes[r.name]) {
				var err error
				if allowedCounts[key]--; allowedCounts[key] < 0 {
					err = fmt.Errorf("entry %d has this operation, but no call is left that succeeded or had an unknown outcome", r.index)
				}
				c.recordResult(Outcomes, calls[len(calls)-1], err)
			}
		}
	}
}
