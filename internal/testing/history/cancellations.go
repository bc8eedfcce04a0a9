package history

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"
)

// A cancellationModel checks that the log never has both a request and its author's cancellation of it.
type cancellationModel struct {
	genesisHash tlog.Hash
	// These hold the index of each request's entry, and that of its cancellation.
	committed, cancelled map[requestIdentity]int64
}

type requestIdentity struct {
	author publicKey
	id     tlog.Hash
}

func newCancellationModel(g genesis) *cancellationModel {
	return &cancellationModel{hashMessage("genesis", tlog.Hash{}, g.encoded), map[requestIdentity]int64{}, map[requestIdentity]int64{}}
}

func (m *cancellationModel) applySlot(s slot) error {
	for _, r := range s.requests {
		own := requestIdentity{r.author, hashMessage("request", m.genesisHash, r.body)}
		if index, isCancelled := m.cancelled[own]; isCancelled {
			return fmt.Errorf("entry %d has the request that entry %d has cancelled", r.index, index)
		}
		m.committed[own] = r.index
		if r.tag != tagCancelRequest {
			continue
		}
		target := requestIdentity{r.author, r.cancelledID}
		if index, isCommitted := m.committed[target]; isCommitted {
			return fmt.Errorf("entry %d cancels the request of entry %d", r.index, index)
		}
		m.cancelled[target] = r.index
	}
	return nil
}
