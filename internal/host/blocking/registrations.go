package blocking

import (
	"sync"
	"time"

	"github.com/lomafreight/septet/schema"
)

// lookupPollInterval is how often a lookup that waits for a later sync checks for it.
const lookupPollInterval = 20 * time.Millisecond

// ownRegistrations keeps a client from finding a service absent that it has just registered. Its resolver
// may be running already, with a fresh head from before that entry.
type ownRegistrations struct {
	indexes sync.Map // from a service name to the log index of its latest registration
}

func (r *ownRegistrations) recordCommit(operation schema.Operation, index int64) {
	switch o := operation.(type) {
	case *schema.Register:
		r.indexes.Store(o.Name.Service, index)
	case *schema.Issue:
		if o.Address != "" {
			r.indexes.Store(o.Name.Service, index)
		}
	}
}

// isMissingFrom reports whether a fresh answer for service is empty and precedes a registration.
func (r *ownRegistrations) isMissingFrom(service string, answer *Answer) bool {
	if len(answer.Endpoints) > 0 || answer.Stale {
		return false
	}
	stored, _ := r.indexes.Load(service)
	index, _ := stored.(int64)
	return index >= answer.Head.Size
}
