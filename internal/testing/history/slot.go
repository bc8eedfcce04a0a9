package history

import (
	"fmt"
	"iter"
	"slices"
)

// A slot holds the entries after one seal, up to the next.
type slot struct {
	entries  []entry
	requests []*request
	seal     seal
	// recovery is nil unless the slot pads the log after an admin recovery.
	recovery *recoveryPlan
	// size is that of the tree that ends with seal. revocationListIndex is the number of the slot's CRLs, or 0.
	size, revocationListIndex int64
	// correctedTime is 0, unless the slot sets the time back under state version 5 or later. It is then the time before the slot.
	correctedTime int64
}

// decodeSlots yields the complete slots of log. An error ends the sequence.
func decodeSlots(log [][]byte) iter.Seq2[slot, error] {
	return func(yield func(slot, error) bool) {
		var s slot
		var previous seal
		for index, data := range log {
			e, err := decode(data, (*decoder).readEntry)
			if err != nil {
				yield(slot{}, fmt.Errorf("decode entry %d: %w", index, err))
				return
			}
			e.index = int64(index)
			s.entries = append(s.entries, e)
			switch e.tag {
			case tagCertificate, tagChange:
				e.request.index, s.requests = e.index, append(s.requests, e.request)
				if e.request.tag == tagReplaceRoot { // It announces a CRL at its own index, which has none.
					s.revocationListIndex = e.index
				}
			case tagRevocationList, tagBundle:
				s.revocationListIndex = e.index
			case tagRecovery: // It announces a CRL at an index that has none.
				s.recovery, s.revocationListIndex = e.recovery, e.recovery.getStartSize()-1
			case tagSeal:
				s.seal, s.size = e.seal, e.index+1
				if previous.stateVersion >= 5 && s.seal.time < previous.time {
					s.correctedTime = previous.time
				}
				if !yield(s, nil) {
					return
				}
				s, previous = slot{}, s.seal
			}
		}
	}
}

// withdrawsList reports whether s corrects the time and has no CRL. It then announces one at the index of its seal.
func (s *slot) withdrawsList() bool {
	return s.correctedTime != 0 && !slices.ContainsFunc(s.entries, func(e entry) bool { return e.tag == tagRevocationList })
}
