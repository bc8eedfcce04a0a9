package revocation

import (
	"github.com/lomafreight/septet/internal/host/peers"
)

var VerifyPublication = verifyPublication

func (t *Tracker) GetMinListIndex() int64 { return t.getMinListIndex() }

func (t *Tracker) ObserveFetch(list *List, done func(error)) {
	t.observeFetch(t.env.Lifetime, list, func(_ *List, err error) { done(err) })
}

func (t *Tracker) FetchList(minIndex int64, done func(*List, error)) {
	t.fetchList(t.env.Lifetime, minIndex, peers.Options{}, done)
}
