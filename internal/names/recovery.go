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
	r.dropInherited(func(record inheritedRecord) bool { return isDropped(record.head) })
	next := *r.view.Load()
	if head := next.getSyncHead(); head == nil || !isDropped(head) {
		return false
	}
	if next.mirror != nil {
		next.fill = next.makeEmptyFill(nil)
	}
	next.isHeadDropped, next.deadline = true, 0
	r.storeView(&next)
	if r.exchange != nil {
		r.failExchange(r.exchange, errHeadDropped)
	}
	return true
}

// getSyncHead returns the largest head that the view has verified, or nil.
func (v *view) getSyncHead() *schema.Head {
	if v.fill != nil {
		return v.fill.head
	}
	return v.head
}

// getSyncBase returns the view from which a sync starts.
func (v *view) getSyncBase() *view {
	if !v.isHeadDropped && v.fill == nil {
		return v
	}
	base := *v
	if base.head, base.isHeadDropped = v.getSyncHead(), false; v.fill == nil {
		base.head = nil
	}
	return &base
}

// DropHead makes the mirror start again from the latest head, if isDropped holds for its own.
func (r *Relay) DropHead(isDropped func(*schema.Head) bool) {
	r.isHeadDropped = r.mirror.DropHead(isDropped) || r.isHeadDropped
}
