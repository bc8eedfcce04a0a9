package names

import (
	"errors"

	"github.com/lomafreight/septet/schema"
)

var errHeadDropped = errors.New("an admin recovery has dropped the resolver's head")

// DropHead ends the freshness of a head that an admin recovery may have dropped. The next sync then
// asks for a self-contained proof, and needs no consistency with that head. Cached names and watches stay.
func (r *Resolver) DropHead(isDropped func(*schema.Head) bool) (wasDropped bool) {
	r.closeFallback()
	next := *r.view.Load()
	if next.head == nil || !isDropped(next.head) {
		return false
	}
	next.isHeadDropped, next.deadline = true, 0
	r.view.Store(&next)
	if r.exchange != nil {
		r.failExchange(r.exchange, errHeadDropped)
	}
	return true
}

// getSyncBase returns the view from which a sync starts.
func (v *view) getSyncBase() *view {
	if !v.isHeadDropped {
		return v
	}
	base := *v
	base.head, base.isHeadDropped = nil, false
	return &base
}

// DropHead makes the mirror start again from the latest head, if isDropped holds for its own.
func (r *Relay) DropHead(isDropped func(*schema.Head) bool) {
	r.isHeadDropped = r.mirror.DropHead(isDropped) || r.isHeadDropped
}
